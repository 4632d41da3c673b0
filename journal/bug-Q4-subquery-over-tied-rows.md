# Q4: a correlated subquery over tied rows gave 0 or NULL

**Found by** the review of 14958fd2.

**How it showed.** A subquery over the rows of a `DISTINCT ON`, `row_number()` or `LIMIT` with ties found nothing.

**Cause.** The decorrelator computes the outer rows a second time with fewer columns, so ties broke differently.

**Fix.** Whenever it makes that copy, both break ties by the columns that decide the subquery's outer values. At first they
used all columns, which caused [Q31](bug-Q31-subquery-changes-a-limit.md) and [B23](bug-B23-subquery-over-ranking-loses-state.md).

**Test.** `rows-computed-twice.case`.

**Cost.** A `LIMIT` without an order below such a subquery reads all rows.
Stored views keep their plans.
