# B24: a long UPDATE always got 40001 beside transactions that deleted other rows

**Found by.** A tester of the fixes to writes. The fix of L17 had caused it.

**How it showed.** Transactions updated one of its rows and deleted a row that it did not match, and it started again until it
gave up.

**Cause.** One flag said that a transaction had deleted or moved some row of a table, and then all its keys counted as vacated. So
did all keys of a large transaction.

**Fix.** `RowEdit` notes the very keys that rows leave, and each request or piece carries its own. The same tester noticed that a
statement that runs again skipped the check of `max_staleness`, which it now repeats.

A long statement [now conflicts](Q14-long-update-read-committed.md) whenever one of its own rows was written, and its next try
reserves the table. Writes of other rows still do not disturb it.

**Test.** `WritesTest.aLongUpdateDoesNotConflictWithWritesOfOtherRows`, `ReservationTest` and
`ConflictTest.aStatementThatRunsAgainChecksTheStalenessAgain`.

**Cost.** About nine more bytes for each row that a transaction deletes or moves.
