# R78: `(array_agg(x ORDER BY y))[1]` in a view was not the array's first element

**Found by** a tester of the core.

**How it showed.** Where a subquery's order settled the ties of `y`, one row had `paid` and `{shipped,paid}`.

**Cause.** A view computes the first element as a minimum, and only collections got their input's order.

**Fix.** Such a minimum gets the same keys.

**Test.** `sql-order-in-views-and-beside-percentiles.case`.
