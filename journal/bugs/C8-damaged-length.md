# C8: damage in a segment kept a node from starting, or from serving

**Found by** the review of 14958fd2.

**How it showed.** With a flipped bit in a length, the node ran out of heap at each start. With a sound block at a wrong place,
the receiver of that replica left service at each transfer.

**Cause.** Readers of segments and of the log made room for a frame before they checked it. A sender checked checksums only. The
receiver took the misplaced block for damage of its own, opened its store again, and so forgot which sender it had tried.

**Fix.** A frame of over 4 MiB is checked where it lies, piece by piece, first. A sender checks the place of each block and of the
trailer, and writes a damaged replica again. Segments that fail the receiver's check end only that import, and the next attempt
takes another sender.

**Test.** `SmallHeapTest`, story `DAMAGED_LENGTH`, and `TransferTest`:
`aSoundBlockAtAWrongPlaceIsNotSentAndIsWrittenAgainFromMemory` and `aSegmentThatFailsTheReceiversCheckEndsOnlyTheImport`.

**Cost.** Such frames are read twice, and a sender computes each block's checksum three times.
