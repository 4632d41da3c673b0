# R77: `DISTINCT ON` in a view ignored the order of a `UNION ALL` or a ranking

**Found by** a tester of the core.

**How it showed.** Overrides were united with list prices. The query took the override, as PostgreSQL does, and its view the lower price.

**Cause.** `InputOrder` let views go by fewer kinds of order than queries, to store fewer keys.

**Fix.** That shortcut is gone.

**Test.** `sql-order-in-views-and-beside-percentiles.case`.
`ManyCopiesTest` needs the rows of sixteen branches to meet in a ranking, which now takes an `ORDER BY` of its own.

**Cost.** Such a ranking stores the keys of its input's order. One that an earlier release stored has to be built again.
