# The copies that operators and functions make ended nodes

**Found by** the work on M6, which tried about 150 statements of its kind on nodes of 1 GiB.

**How it showed.** Each of these ended a node: a `UNION ALL` of 60 reads of a value of 8 MB; 40 nested subqueries over 1,500 columns;
`json_build_array` of one long value 90 times; `to_char` with a format of 8 million characters; `parse_ident` of as many parts; a cast of
text to an array of long numerics, and the text of such an array; a moving sum of long numerics; an `UPDATE` that sets 100 columns to one
long value; and a `COPY` into a table with a long default.

**Cause.** Operators were charged for the rows that they collect, but not for the batch that each keeps while it passes through. The digits of
numerics were counted nowhere. Some functions and writes checked a size only once they had made the value.

**Fix.** `QueryVectors` notes the vectors that each run of a query grows. Once all queries together pass their third of the heap, and the heap
is short even after a collection, the vector may not grow. Numerics count with their digits, and window functions charge as they go. JSON,
arrays and their text, the rows of an `UPDATE` and the batches of `COPY` are checked while they are made.

**Test.** Five tests of `CostlyQueriesTest`, `AggregateMemoryTest.longNumbersCountWithTheirDigits` and
`CopyFormatTest.rowsWithALongDefaultComeInSmallBatches`.

**Cost.** A statement at that bound causes a full collection. A numeric of over 18 digits counts 64 bytes more, so fewer such rows can be
sorted. Two limits hold for views too, since their rows could end a node again at each restart: 262,144 characters for a format, and 64 MB
for the result of an array's cast. A view that stored a row beyond either cannot take it back, and must be replaced.

**Tried in vain.** Noting only vectors of 64 kB or more missed batches of many narrow columns. Small growths are now sampled.
