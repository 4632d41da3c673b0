# Q31: a correlated subquery changed the rows of a LIMIT

**Found by** a tester of the fixes to views. The fix of [Q4](Q4-subquery-over-tied-rows.md) caused it, and no release had it.

**How it showed.** With a correlated subquery in the select list, `LIMIT 2` over a sorted subquery gave the two lowest ids and not
the two best sellers. `unnest(...) LIMIT 1` gave the smallest element.

**Cause.** To make two copies of the outer rows equal, `Sorts` broke ties by all columns, whatever order the rows came in.

**Fix.** A `LIMIT` and a window break ties first by the order that sorts, windows and arrays below have given their rows. A bare
`LIMIT` over rows that are written in the query is left alone. That also holds for a `WITH` query that is used twice.

A tester of these fixes found two more changes. `a UNION ALL b LIMIT 1` gave the smaller row, so the branches are now numbered. And a limit failed on
a computed column of rows beyond it, so it now sorts by that column's arguments and computes it afterwards.

**Test.** `copies-keep-their-order.case`, `sql-copies-change-no-limit.case`.
