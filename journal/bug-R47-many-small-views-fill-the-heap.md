# R47: a small write under many views killed a node

**Found by** a tester of the guards.

**How it showed.** An `UPDATE` of 1,000 rows under 1,500 views ended a node of 1 GiB with an `OutOfMemoryError`.

**Cause.** A heap dump had 89 MB of scratch memory, whose budget was 42 MB. Each tool was charged as if it had narrow rows and plain sums, but these had a `max` and a `count(DISTINCT …)` with tables of their own.

**Wrong guess.** `HeapGuard` was blamed for not adding small views up. The write was already applied in steps, and its rows took little.

**Fix.** `ToolWeights` charges a tool by its columns and its sets of values.

**Test.** `ManySmallPartsTest.aWriteUnderManyViews`.

**Cost.** On a small heap, such tools are dropped and made again sooner.

**Left.** The same dump had 37 MB of the coordinators' log, 33 MB of catalogs and 34 MB for the stores' 42,000 tables. Nothing refuses further views when those fill a heap.
With 3,000 views the node still died, so the bug stays open (`views/small-write-under-many-views-kills-node.py`).
