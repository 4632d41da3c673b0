# A count over several joins wrapped around

**Found by** reading the code, in the work on L7.

**How it showed.** `count(*)` over a `UNION ALL` of ten joins with 10¹⁸ rows each was -8446744073709551616.

**Cause.** Each join keeps its own rows within a `bigint`, and `Count` relied on that.

**Fix.** `Count` checks its additions, so the view is suspended. On a real node `RESUME` worked once the rows were deleted.
[V36](V36-weights-wrap-around.md) has the other sums of weights.

**Test.** `BurstsTest.soDoesACountOfSeveralJoins`.

**Cost.** A check for each row that is counted. It was not measured.
