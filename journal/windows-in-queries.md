# Windows, percentiles and variances in queries

**Problem.** Charts ask for running totals, moving averages, medians and deviations. Queries must compute them as PostgreSQL does, and
within their limit on memory.

**Today.** One operator on the gateway sorts a query's rows, which may [spill](large-queries.md), and computes all window functions of one `OVER` in a pass.
Percentiles are window functions over each group, whose result an ordinary aggregate picks up. Variances are written as counts and exact
sums.

## The choices

| problem | other options | chosen, and why |
| --- | --- | --- |
| A moving frame | Adding and subtracting fails for `min`, `max` and floats. A segment tree takes a logarithm for each row. | A queue of two stacks, which combines each row at most twice. `EXCLUDE` is three such queues. |
| Percentiles | An accumulator with all values would need a stored form, and the grouping operator only estimates its memory. | The window's sort, whose memory is counted. Several percentiles of a column share it. |
| Variance | PostgreSQL's running update of a float depends on the order of rows, so on which shard answers first. A float sum of squares cancels when the mean is large. | Sums as numerics. They split among shards, slide and retract, so views have them too. Floats pay for the conversion. |
| A long `generate_series` | A list of constants ends at 100,000. One array of 10 million is outside any budget. | An array of starts, and an array of 1,024 values for each. |

`AnalyticsAgreeTest` compares 1,000 random frames and the written cases with PostgreSQL 15.

## Timings

A table of one million rows, in seconds, with the three nodes and PostgreSQL (one process, 256 MB of `work_mem`) on the same few CPUs of a busy machine. The figures are noisy; each is the range of its runs.

| query | first version | today | PostgreSQL |
| --- | --- | --- | --- |
| Running sum in 1,000 partitions | 1.3 to 3.4 | 0.7 to 2.4 | 1.1 to 3.3 |
| Moving average of 100 rows | 2.3 to 2.8 | 1.0 to 2.0 | 0.6 to 2.0 |
| `lag` over an unsorted key | 1.6 to 2.7 | 0.5 to 0.7 | 1.3 to 2.1 |
| Two percentiles | 0.9 to 2.0 | 0.5 to 0.6 | 0.2 to 0.4 |
| `mode` | 0.8 to 0.9 | 0.3 to 0.3 | 0.1 to 0.2 |
| `stddev` of a numeric | 0.3 to 0.5 | 0.2 to 0.2 | 0.1 to 0.2 |
| `stddev` of a float | 0.9 to 1.3 | 0.6 to 1.3 | 0.1 to 0.1 |
| A series of 10 million | 0.7 to 1.0 | 0.4 to 0.5 | 1.1 to 2.0 |
| `format` | 2.0 to 2.1 | 0.7 to 0.7 | 0.2 to 0.4 |
| Upsert of 200,000 rows | 4.1 to 6.3 | 2.1 to 5.0 | 1.1 to 1.6 |

Between the two versions, windows got a radix sort for keys that fit a long, and `format` began to keep its parsed pattern. The machine was also less busy, as the rows
whose code did not change show. The radix sort takes 24 more bytes for each row, so a query that has no room for that keeps the merge sort.

The worst gap left is the statistics of floats, at about ten times PostgreSQL's time: each value becomes a decimal of up to 17 digits, whose square no long holds.
