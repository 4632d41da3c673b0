# As-of joins

**Problem.** Finance needs the rate that held when each order was made. A `LATERAL` subquery with `LIMIT 1` gives it, but pairs each
order with all earlier rates, and can free nothing.

**Today.** The binder writes an as-of join as a window over the union of both sides, in which the right side's rows are marked. Two
internal window functions give each other row a column of the nearest marked row. In a view, each node of the
[window's tree](windows-in-views.md) knows where its outer marked rows lie, and has a copy of the last.

## The choices

Only the chosen designs were built, so the others have no timings.

| problem | other options | chosen, and why |
| --- | --- | --- |
| The operator | One of its own could append left rows to chunks, which should be cheaper. It needs its own bursts, freeing, replacement and plan node. | A window has all of these, and revises a range of rows within a budget. |
| Finding the match | `max` or `last_value` over a frame would need the whole right row as one value. | One summary of the marks serves all columns. It also gives the range that a new right row revises. |
| `<=` and `<` | A descending order needs only one function, but the watermark frees rows from the tree's start. | A second function that looks ahead. |
| A key whose rate never changes | Keeping the last right row in the tree would also keep all orders after it. | The summary of the freed rows has that row. |
| `WHERE` on the left side | A window lets only conditions on its partition pass. | They pass as "marked, or the condition", which the union folds into its left branch. |
| The word `ASOF` | Reserving it breaks columns of that name. | A word after a table is an alias only if it can be nothing else. |

Ties go by the other columns, as in any window. Queries took equal values that are written differently, as `1.0` and `1.00`, in the order of the
scan. They now sort last by a key for the written form, which is an integer for numbers so that the radix sort still applies.

## What the fraud rules cost

`bench fraud` ran once at each rate, on one node that shared 4 CPUs with Kafka and the load, on a machine at a load of 55 to 70. The times are the
lanes' own meter of each view, printed by a temporary patch, in µs for each order. Only their ratios mean much.

| view | 9,000 orders a second | 30,000, in the second half minute | MB of state at 9,000, from 90 s to 300 s |
| --- | --- | --- | --- |
| `buyer_bursts` | 13 to 18 | 7.1 | 58 to 65 |
| `country_hops` | 9 to 12 | 8.7 | 31 to 34 |
| `seller_dollars` | 7 to 9 | 6.2 | 7 to 8 |
| `closed_minutes` | 5 to 7 | 1.2 | 2.5 to 4 |
| `seller_revenue`, a plain sum | 0.8 to 1.2 | 0.5 | |

All tables and topics were right in both runs. At 30,000 the first three views fell behind, and caught up by the final check. Meanwhile
`buyer_bursts` took 17 to 21 µs, and no state was freed.

A profile found no single cost to remove. Of 682 samples in the window operator, 192 read and wrote nodes, 188 freed rows, 107 computed results,
101 inserted rows and 44 sorted the input. A large gain needs an operator that works on batches, where this one handles a row at a time.
