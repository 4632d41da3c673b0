# N204: a row within the limit stopped its source for memory

**Found by** the tester of this round's fixes of the PostgreSQL source.

**How it showed.** A row of 15 MB stopped a source on a node of 1 GiB, with no table named and no advice. Rows of up to 14 MB passed.

**Cause.** The limit was never below 16 MiB, but an epoch copies a row about ten times, and that node's heap has 256 MB.

**Fix.** The limit is a 20th of the heap at most, so the reader refuses such a row and says what to do. Other views can still leave too little room. That stop now names the table and the ways on too. Fewer copies would have meant changing the exchange and the store for all views.

**Test.** `PostgresServersTest.manyLongRowsAreSpreadOverEpochsUpToWhatTheHeapHasRoomFor`, and `ViewFailuresTest`.

**Cost.** On nodes of under 1.25 GiB, some rows are refused that just passed: at 1 GiB, those of 13.4 to about 14.5 MB.
