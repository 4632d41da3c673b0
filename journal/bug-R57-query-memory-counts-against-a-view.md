# R57: memory that a query had not reserved counted against a view

**Found by** the review of 0.4.0, in [the journal](memory-pool.md). It was not seen on a real node.

**Cause.** `HeapGuard` judges the heap without what clients have reserved. The batches that pass through a query's operators are counted in `QueryVectors`, and not reserved.

**Fix.** Before it refuses a view, the guard also leaves out what those vectors hold beyond the queries' reservations.

**Test.** `HeapGuardTest.norAreTheRowsThatPassThroughAQuery`.

**Cost.** Beside such queries the heap may get fuller before a view is stopped.
