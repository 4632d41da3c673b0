# M6: large arrays and repeated values made a node run out of memory

**Found by** the review of release 0.2.0. Testers of SQL found the first fixes' regressions, and the collections over repeated rows.

**How it showed.** `array_agg` of 4 million integers, `string_to_array` of 16 million characters, reading an added column with a default
of 300 kB, and a result row of 1,500 values of 8 MB. `string_agg` over a view whose rows repeat 20,000 times ended every node, and a join
of 40 scans over values of 8 MB ended one. After the first fixes, `array_agg(…) FILTER (…)` got `54000` for two values out of 2 million
rows, and so did a `string_agg` of 9 MB.

**Cause.** A collection was charged after a batch had been added, by a guess from its encoded size, and `Collect` had by then repeated each
row by its weight. `string_to_array` made all its parts before it counted them. Batches are sized by their stored bytes, which show neither a
default that no row stores nor a column that a select list names many times. A page was charged when its scan came to use it, though all 40
scans had asked at once.

**Fix.** `Collect` charges each item with all its copies before it adds them, and sends a repeated item once with its count. With `DISTINCT`
it keeps one copy. The result is made straight from the items and joined straight into its vector, so a list takes twice its bytes, not eight
times. The other operators that expand a weight, `Slice` and subscriptions, do so a batch at a time.

`PendingRead` charges the answer to any read as it arrives. One that finds no room is dropped, and asked for again in its turn. A statement
that would not fit even alone gets `54000`, not `53000`, and a page that finds its worker's memory taken runs again alone.

Parts of a text are made one by one. The arrays and documents that a function of a query makes for one batch have a limit. The rows of a batch
share one copy of a default, and `Rebatch` cuts the batches of such reads, and of select lists that repeat a value.

A tester of these fixes killed a node with sums of numerics of 200 scales. A sum is now charged for each scale that it counts.

**Test.** `AggregateMemoryTest`, `WaitingAnswersTest`, `LongStringsTest` and `CostlyQueriesTest.theElementsOfArraysAreCounted`. That a page
runs again alone has no test of its own.

**Cost.** A result row above a sixth of the heap gets `54000`, and so does a scanned one above a ninth. Partial results have a new form, so
the protocol version changes. A dropped answer is read twice.

**Tried in vain.** Charging joins for their pairs did not save a node from the join of 40 scans. Measuring lists more often only enforced
the wrong guess.
