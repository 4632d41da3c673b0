# V36: sums of weights wrapped around

**Found by** reading the code after [a count had wrapped](views-count-wraps.md). A tester of the views showed it on a real node.

**How it showed.** A `UNION ALL` of joins had one row 2⁶⁴ times. A view took that for none, with no error: the row was missing from it, from
its top N and from an `IN`, and `count(DISTINCT)` was 0. A query's sums were NULL, its `rank()` began again at 1, and its `count` failed
with `XX000`. A sum of 2⁶⁰ intervals of 16 days was zero, and that takes only one join.

**Cause.** Each join keeps its own rows within a `bigint`. Only `Count` checked what several of them add up to.

**Fix.** Whatever adds up the copies of rows now checks its additions. A view is then suspended, and a query fails with `22003`. Two places
need no failure. A distinct set that never loses rows counts each arrival once. `IntervalSum` keeps months and days at any size, so its group fails
only while the sum is out of range. Its stored state is as before, unless those two pass a `bigint`.

**Test.** `ManyCopiesTest`, in `dataflow` and in `query`.

**Cost.** A check for each addition, and decimals for two more parts of an interval. Neither was measured. A sum over more than 2⁶³ rows
now fails even where its result happened to be right.
