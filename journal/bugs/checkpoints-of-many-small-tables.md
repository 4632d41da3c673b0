# A checkpoint held a shard of small tables on the heap

**Found by** a busy run of CI, in which `ManySmallPartsTest.aWriteUnderManyViews` passed its 600 s.

**How it showed.** Under 1,500 views on a node of 1 GiB, an `UPDATE` of 1,000 rows took 104 s. A flight recording had 258 calls of `System.gc()` in that time. All that were traced came from the store's compactor.

**Cause.** `SegmentWriter` emptied its buffer only between the pages of one table. A shard had some 2,600 small tables, so the buffer grew to megabytes. Release 0.4.0 did that too.
But `LongCopies` now takes such an array for a long value, forces a full collection if the heap is 70% full, and gives the checkpoint up if that does not help.

**Fix.** The buffer is also emptied between tables. The file's bytes are the same.

**Test.** `SegmentWriterTest.manySmallTablesDoNotGatherOnTheHeap`, which failed without the fix.

## The rest of the time

The write is applied over many epochs, and the scratch budget cannot keep 1,500 runners. So most are made again for each shard and epoch, which took 42% of the lanes' samples.
Over two thirds of that was a reader that is needed only if another view listens. It is now made at first use, and by the check of a new view.

These are single runs of the test's statements with a flight recording, on four CPUs of a machine with a load of 40 to 100.

| Code | Creating the views | The `UPDATE` | The node's CPU time in all |
| --- | --- | --- | --- |
| Release 0.4.0 | 21 s | The connection was lost, as in [R47](R47-many-small-views-fill-the-heap.md) | 45 s before the write |
| Before | 25 s | 104 s | 389 s |
| With the buffer emptied | 17 s | 44 s | 167 s |
| With the late reader too | 21 s | 35 s | 149 s |

**Wrong guess.** Thread dumps pointed to work on the catalog that grows with the square of the views. It exists, and is left as it is, since it is small here.
The largest part is that the gateway loads every graph to check a statement, which had about 190 samples, against 3,900 on the lanes during the write.
