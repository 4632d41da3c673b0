# L14: two transactions read a row and both overwrote it with an upsert

**Found by.** A tester of writes.

**How it showed.** Two sales from a stock of 10 left 9.

**Cause.** An upsert without WHERE always ran at the commit, on the newest rows, whatever its transaction had read.

**Fix.** `TablesRead` notes the tables that a transaction reads, also through views and indexes, and also in an implicit
transaction. The upsert still runs at the commit, but if its table was read, `Resolver` gives `40001` when one of its keys has
been written since (see L16 for how that is known). A lone `INSERT … SELECT … ON CONFLICT DO UPDATE` that reads its own table is
run again.

**Test.** `ConflictTest.anUpsertOverwritesNoRowThatChangedSinceItsTableWasRead`,
`upsertsOfOtherRowsOrOfAnUnreadTableDoNotConflict` and `aLoneUpsertThatReadsItsTableRunsAgain`.

**Tried in vain.** Two simpler designs were set aside. Merging at the transaction's epoch would have ended a long series of
upserts with `54000`. Failing on any change of the table would have let only one of an ORM's concurrent saves commit in each
epoch, even of different rows, which PostgreSQL allows.
