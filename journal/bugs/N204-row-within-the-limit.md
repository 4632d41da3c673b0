# N204: a row within the limit stopped its source for memory

**Found by** the tester of this round's fixes of the PostgreSQL source.

**How it showed.** A row of 15 MB stopped a source on a node of 1 GiB, with no table named and no advice. Rows of up to 14 MB passed.

**Cause.** The limit was never below 16 MiB, but an epoch copies a row about ten times, and that node's heap has 256 MB.

**Fix.** The limit is a 64th of the heap, so the reader refuses such a row and says what to do. Other views can still leave too little room. That stop now names the table and the ways on too. Fewer copies would have meant changing the exchange and the store for all views.

**What failed.** The first fix set a 20th, measured with one row. CI then stopped the source by chance on 31 rows of 7 MB. Epochs overlap, so the next rows were read and sent while one was stored: the heap held 138 MB where views may use 153. A view that finds no room is slowed, and its queue copies rows again. Now a chunk of over a 128th of the heap waits until all before it have committed, and nothing follows until it has. That alone was not enough: with a limit of a 36th, rows of 7.4 MB stopped the source in two of two runs on busy CPUs, at up to 155 MB. A heap dump then showed that each lane's filter also kept its last batch, 47 MB on 16 lanes with rows of 4 MB. The reader now empties a batch once it is delivered. With that and a 64th, the fullest heap measured had 99 MB, on 32 lanes. A higher limit was not tried again.

**Not tried.** Rows at the limit in a copy over several connections, or in a copy and the stream at once.

**Test.** `PostgresServersTest.manyLongRowsAreSpreadOverEpochsUpToWhatTheHeapHasRoomFor`, and `ViewFailuresTest`.

**Cost.** On nodes of under 4 GiB, rows are refused that could pass when they came singly: at 1 GiB, those of 4.2 to about 14.5 MB. Rows of over a 128th of the heap come one for each commit.
