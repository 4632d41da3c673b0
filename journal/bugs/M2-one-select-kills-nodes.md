# M2: one SELECT made all nodes run out of memory

**Found by** the review of release 0.2.0.

**How it showed.** Sixty padded columns, 25,000 terms of `AND`, a sort of rows of 1 MB or a range of wide rows each ended nodes of 1 GiB.

**Cause.** Each function kept to a limit, but nothing added them up. Pages on workers had no limit. Look-ups and the slack of a sort counted rows.

**Fix.** `BufferMeter` adds up the vectors of an evaluator after each step, and charges the memory of the query. Pages draw on the query memory of
their worker. A read by key takes fewer rows if they are long, and fewer reads are in flight if their answers are large. A sort with a limit trims
early if its rows are wide.

**Test.** `CostlyQueriesTest` and `KeyReadTest`. The change to the sort has no test of its own.

**Cost.** Thousands of terms, or many long strings, now get `54000` where a node with room might have answered: batches are not cut smaller. A
look-up starts with 32 reads in flight, not 128.

**Still open.** `MergedRead` and `Sweep` were not examined for wide rows.
