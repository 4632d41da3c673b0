# C2: wide rows and large writes killed the nodes, also at each restart

**Found by** the review of 14958fd2.

**How it showed.** One `INSERT` of 400 MB, or a few hundred rows of 1 MB, ended the nodes with an `OutOfMemoryError` at the next
checkpoint, and again when they loaded it.

**Cause.** The store copied rows to the heap in pages of 256 or 1,024 rows of any width. A staged piece of a large write is one
row of 384 KiB.

**Fix.** `Scan`, through which checkpoints and cold scans get all rows from memory, ends a page at 256 KiB. So do merges and
loads. A fetch of rows from disk is split until it takes at most 4 MiB.

**Test.** `SmallHeapTest`, which runs a store in a process with 48 MiB of heap.

**Cost.** A scan adds up the lengths of its rows. That was not measured.
