# R59: a subquery that read a key of ROLLUP failed

**Found by** the review of 5b9c50d9.

**How it showed.** `XX000`, in a query or a view. A view with `now()` in a `FILTER` had it under a plain `GROUP BY` too.

**Cause.** Both give the keys new columns. The grouping rewrote the subquery's placeholder, but the subquery itself still read the old columns.

**Fix.** A subquery is always read over its placeholder's arguments.

**Test.** `aggregate-rollup-key-in-subquery.case`.
