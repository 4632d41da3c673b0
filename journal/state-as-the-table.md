# An aggregate's state as the view's table

**Problem.** The plain way to run a view is a chain of operators that ends in a table. Each change of a group is then stored three times:
the state, the old row's removal and the new row. A join of two aggregates, as in `fraud_score`, stores each side twice more. Every put is
paid for on three replicas and on the disk.

**Today.** A view that ends in an aggregate stores only that aggregate's state, and computes its columns when a row is read. A join of
aggregates on their keys runs as one aggregate. In the main job each of these about halves the puts.

## Choices
- **The state is the table.** If a view ends in an aggregate, its table holds each group's key and accumulators. The
  projection and HAVING above run when a row is read, for the wanted columns only. Changes are decoded only if another
  view listens. Partial and stored states have the same bytes, so combining, updating and reading are one `merge`.
- **A join of aggregates on their keys is one aggregate** over the union of their inputs (`AggregateJoinRewrite`). A
  count for each side tells whether it has the group. The right side's NULL keys are filtered out first. Full joins,
  joins with a further condition, and keys whose bytes lose the value's form keep the general join.
- **A top-N over a stored view sifts each shard first**, and reads that view's table again when it runs short.

## Measurements
The method and the machine are those of [combining before the exchange](combining-before-the-exchange.md), with 24 epochs of
which 12 were timed, at a load average of 42. Each variant switches off one condition in `ViewCompiler` or the rewrite at
0bd546a; the general paths stay in the code for other plans. Figures are per event.

| variant | dataflow, median ns | store, mean ns | puts | delta bytes |
| --- | --- | --- | --- | --- |
| **all three** | 410 | 380 | 1.39 | 22.2 |
| rows stored apart from the state | 899 | 1,074 | 3.10 | 54.0 |
| the general join in `fraud_score` | 815 | 850 | 2.69 | 39.4 |
| no sifting before `top_sellers` | 427 | 485 | 1.58 | 24.8 |

Sifting saves little in total, but it cuts the stage that one thread runs alone from 51 to 11 ns per event, which is from
32 to 7 ms per epoch before the store's share.

## What it costs
Reads decode the state. At 1d788ad, on a machine with a load average of 6:

| read | ns per row in pages of 1,024 | ns for one row |
| --- | --- | --- |
| `item_stock.sold` | 21 | 187 |
| `item_stock.available, in_carts` | 25 | 315 |
| `fraud_score.units` | 62 | 340 |
| `fraud_score.score` | 108 | 873 |

With one query for 50 events, that is under 20 ns per event. Groups that HAVING or the join hides are stored all the same.
The compiler's choices are part of the stored format: changing one means building the affected views again.
