# Q4: a correlated subquery over tied rows gave 0 or NULL

**Found by** the review of 14958fd2.

**How it showed.** A subquery over the rows of a `DISTINCT ON`, `row_number()` or `LIMIT` with ties found nothing.

**Cause.** The decorrelator computes the outer rows a second time with fewer columns, so ties broke differently.

**Fix.** Whenever it makes that copy, both break ties by all columns. A computed column that can fail is left out, since it
settles nothing.

**Test.** `rows-computed-twice.case`.

**Cost.** Such a ranking keeps all columns of its input, and a `LIMIT` without an order below such a subquery reads all rows.
Stored views keep their plans.
