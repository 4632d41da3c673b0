# N216: a refused compaction was read after a restart

**Found** by [the tester of history](../runs/tested-history.md), a model. Its inputs had expired meanwhile, and a view had 400 rows of 200.

**Cause.** The verdict was only in the leader's memory.

**Fix.** It is in the list. See [the rule](../compacted-files.md).

**Test.** `RewrittenFilesTest#aCompactionStaysRefusedAfterItsInputsHaveExpired`.

**Cost.** Each such note counts as one of the source's 200,000 files.
