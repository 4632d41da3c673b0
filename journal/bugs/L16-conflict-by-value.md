# L16: two transactions wrote one row and both committed

**Found by.** A tester of writes.

**How it showed.** An item was reserved twice, and a DELETE removed an equal row that was inserted after it.

**Cause.** Conflicts were found by comparing values, and a row that was written but ended as it was looked untouched.

**Fix.** `WriteHistory` keeps, beside each table's rows, logs of the hashes of the keys that were vacated, rewritten and added, by
epoch. A commit looks its rows up in what was logged since its epoch. Each `KeyLog` keeps about 260,000 keys, and answers "maybe"
for epochs that it has forgotten, so the error is always a retry. A large write's own parts count only once it has ended.

**Test.** `WritesTest.aRowThatOthersHaveWrittenConflictsEvenIfItIsAsItWas`,
`aConflictIsFoundBehindManyLaterWritesWhichAreNoneThemselves` and `aTransactionFailsRatherThanMissAChangeThatIsForgotten`.

**Tried in vain.** Set aside on paper: a version in each row changes every table's layout, a stamp for each key doubles a large
write and needs collecting, and a fixed number of buckets makes unrelated rows conflict.

**Cost.** Eight bytes for each written key, up to 6 MB a table, and two more entries in the delta of a small write. A transaction
gets `40001` if others update or delete more rows of its table meanwhile than the log keeps.
