# Q4: a correlated subquery over tied rows gave 0 or NULL

**Found by** the review of 14958fd2.

**How it showed.** A subquery over the rows of a `DISTINCT ON`, `row_number()` or `LIMIT` with ties found nothing.

**Cause.** The decorrelator computes the outer rows a second time with fewer columns, so ties broke differently.

**Fix.** Whenever it makes that copy, both break ties by the columns that decide the subquery's outer values. At first they
used all columns, which caused [Q31](Q31-subquery-changes-a-limit.md) and [B23](B23-subquery-over-ranking-loses-state.md).

`NOT IN`, `ALL` and `sum(DISTINCT interval)` also compute their rows twice. With the rows 1 and NULL tied under `LIMIT 1`, one copy got each, and
`1 NOT IN (…)` was true. Their sorts and rankings now break ties by the same columns.

**Test.** `rows-computed-twice.case`, `sql-copies-choose-one-row-of-a-tie.case`.

**Cost.** A `LIMIT` without an order below such a subquery reads all rows.
Stored views keep their plans.
