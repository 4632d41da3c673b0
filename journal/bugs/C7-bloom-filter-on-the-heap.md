# C7: a node with very many rows ran out of heap at its restart

**Found by** the review of 14958fd2.

**How it showed.** 100 million short rows on a node of 1 GiB.

**Cause.** A table's Bloom filter was built on the heap, and copied once more there.

**Fix.** It is built in the store's own memory, where it stays.

**Test.** `SmallHeapTest`, story `MANY_ROWS`.
