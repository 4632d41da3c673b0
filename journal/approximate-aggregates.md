# Approximate aggregates

**Problem.** An exact distinct count stores every value, and views had no percentile. An estimate must still depend only on the rows,
or a replay, a retraction and a query would disagree with the view.

**Today.** `approx_count_distinct` keeps up to 256 hashes, and then a HyperLogLog of 16,384 registers. `approx_percentile` counts values
in buckets, each a double rounded to seven significant bits. A plain function picks the percentile, so several share one state.

## The choices

Only the chosen designs were built.

| problem | other options | chosen, and why |
| --- | --- | --- |
| Distinct values that are retracted | An exact count is simplest, but differs from the query's estimate. Adaptive sampling retracts easily, but needs about 20,000 hashes for 1%. | A side table has each register's hashes, so a register can be computed again. That is also why no library's sketch serves. |
| The estimator | HyperLogLog++ needs tables of biases. | Ertl's needs none, and only arithmetic that all machines do alike. |
| Percentiles | t-digest depends on order, and KLL is random. Buckets by logarithm would be about half as many, but cost a `StrictMath.log` for each row. | A double's own bits. Integers up to 128 stay exact. |

## What it costs

A group's whole sketch is read and written in each epoch that touches it. So [`closed_minutes`](as-of-joins.md#what-the-fraud-rules-cost), with 40
busy groups, took about 5% of a CPU at both 9,000 and 30,000 orders a second.
