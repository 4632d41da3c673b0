# N163: compiled patterns were charged to nobody

**Found by** the tester of the cluster.

**How it showed.** One query of 300 kB, with 4,000 regular expressions with counted repetitions, killed a node of 1 GiB.

**Cause.** Each kernel kept its last compiled pattern, and counted as a step of 384 bytes. So did `LIKE`, `format`, `to_char`, `to_date`, `to_timestamp` and the sorted array of `= ANY`.

**Fix.** They hold what is large through `Kept`: a weak reference, backed by one cache of a sixteenth of the heap. What does not fit is made again after a collection.

**Why not charge it.** Views have no meter, since a stored view has to run on any node, and a pattern may come from a row. Soft references would fill the heap, and `HeapGuard` would blame views for it. Sharing equal patterns would make all lanes contend for one pool of matchers.

**Test.** `ManyPatternsTest` runs 300 kernels of each function with a pattern in a heap of 32 MB.

**Cost.** Views whose patterns together exceed the cache compile some of them again and again.
