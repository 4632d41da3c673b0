# N251: a long upsert starved beside a writer of its row

**Found by** the tester of writes, in the fix of [N161](N161-long-delete.md). No release has it.

**How it showed.** An upsert with a `CASE` of 1,500 branches got `40001` after 5 s, while others counted up its row.

**Cause.** `LoneWrite` reserved the table after a conflict only for scans, and did not know that the gateway merges long clauses too.

**Fix.** Both ask `Transaction.mergesAtGateway`.

**Test.** `ConflictTest.aLongLoneUpsertReservesItsTableAfterAConflict`.

**Cost.** Other writers of the table wait for the second run.
