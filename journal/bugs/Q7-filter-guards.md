# Q7: FILTER did not guard its aggregate's argument

**Found by** the review of 14958fd2.

**How it showed.** `sum(a / q) FILTER (WHERE q <> 0)` failed with a division by zero, also in views.

**Cause.** A projection computes arguments and filters for all rows.

**Fix.** `FilterGuards` makes an argument NULL in place of an error, in the rows that all its readers' filters leave out. It follows
the argument through projections, filters and unions. No column moves, so a replacement keeps its state unless a row has failed. A
view gets the guards when it is compiled, if this release made its version. A stored version keeps failing until it is replaced, and
so does one that keeps state in the layout of 0.1.0.

A tester found that the same text did not replace a view of 0.2.0, since guards are not part of the stored plan. It now does if there are any. And
`corr` with `FILTER` keeps its state again.

**Test.** `RepeatedDefinitionsTest`, `sql-filter-guards.case`, `KeptStateTest`. The model of `RandomViewsTest` had the same mistake, and now filters first.

**Cost.** One more test for each such row and argument.
