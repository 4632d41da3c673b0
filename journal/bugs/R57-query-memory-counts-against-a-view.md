# R57: memory that a query had not reserved counted against a view

**Found by** the review of 0.4.0, in [the journal](../memory-pool.md). It was not seen on a real node.

**Cause.** `HeapGuard` judges the heap without what clients have reserved. The batches that pass through a query's operators are counted in `QueryVectors`, and not reserved.

**Fix.** Before it refuses a view, the guard also leaves out what those vectors hold beyond the queries' reservations.

**Test.** `HeapGuardTest.norAreTheRowsThatPassThroughAQuery`.

**Cost.** Beside such queries the heap may get fuller before a view is stopped.

**Its other half, "catching up has overrun a small heap", was not reproduced.** The known issue said that a node had run out of memory. But [its source](../a-thousand-workers.md) tells of a view that was
refused 34 MB, and of a rollback, which is what the guard is for. We gave one node of 512 MiB an aggregate and a self-join, and twice 1.2 million events of new keys with 2,000 of 50 kB: once while the
aggregate was paced, and once after a pause. The counts were right, with no rollback and no death. The run of a thousand workers was not repeated.
