# N254: a long upsert was refused after a large load

**Found by** the tester of writes, in the fixes of [N161](N161-long-delete.md) and [N162](N162-one-costly-row.md). No release has it.

**How it showed.** After 400,000 rows, the same transaction's upsert got `54000`, with a `CASE` of 1,500 branches or with one costly row. The advised `RETURNING` failed too.

**Cause.** The gateway merges long clauses and those with `RETURNING`, but cannot see rows that it has sent ahead.

**Fix.** After such rows, a clause of up to 20,000 terms is left to the shard. The error for a costly row also advises to commit the load first.

**Test.** `StagedWritesTest.aLongUpsertMayFollowALargeLoad`.

**Cost.** Such a clause is compiled while all commits wait.

**What is left.** Longer clauses, and rows of over 1 s, are still refused there. Without those bounds they stop all commits, which is worse.
