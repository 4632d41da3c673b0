# C8: a flipped bit in a length killed the node at each start

**Found by** the review of 14958fd2.

**How it showed.** The node ran out of heap while it loaded a segment.

**Cause.** Readers of segments and of the log made room for a frame before they checked it.

**Fix.** A frame of over 4 MiB is checked where it lies, piece by piece, first. The second part of the row, a sound block at a
wrong place that keeps a receiver out of service, was not reached.

**Test.** `SmallHeapTest`, story `DAMAGED_LENGTH`.

**Cost.** Such frames are read twice.
