# Maxima that cannot fall

**Problem.** An aggregate over retractions keeps every value of each `min` and `max`, in case the best is taken back. In the fraud rule `buyer_bursts` those sets were a quarter of the cost,
although no retraction there can lower a maximum: a row's count only rises, and the filter on it only lets more rows pass.

**Today.** [`Trends`](../engine/dataflow/src/main/java/io/tidemark/dataflow/compiler/Trends.java) proves that a stream's rows are only revised and never go, and which way each column then moves. An extreme that no revision can worsen is a plain one,
beside counts and sums that still retract. Such groups can also be packed. The choice is stored with the view, so older views keep their sets.

The real dataflow ran `buyer_bursts`, with its window as a log, over a leader's and a follower's store. It had an eighth of the rate, keys and shards, and both forms took turns on one thread of a busy virtual machine.
They gave the same rows. The figures are three rounds from the 78th second, with two followers and three replicas' files, but no network.

| | with sets | without |
| --- | --- | --- |
| CPU ns an order | 1,494, 1,411, 1,416 | **1,192, 1,038, 1,049** |
| Of that at the leader | 816, 789, 894 | 602, 591, 679 |
| Deltas, bytes an order | 19.5 | 15.7 |

That is 0.76, where the prototype had 0.62 beside a window that cost less.

## Options

| Option | Outcome |
| --- | --- |
| Go by the aggregate's types, as a prototype did | Wrong for any other query of those types. |
| One flag for a stream, "only improves" | It cannot tell `max(n)` from `min(n)`, or `n >= 100` from `n < 100`. |
| **A trend for each column** | It covers counts and extremes of groups and of growing frames, through filters, unions and further aggregates. |
| Fold a set into one value once the watermark has passed it | This would help `country_hops`, whose rows can go. Not built. |

## What it leaves out, and why

- **A sum below.** It can overflow, and a view that skips failed rows then loses the row. So can a formula such as `6 / (n - 2)`, even in another column. The rule does not ask whether the view skips, so that a replacement which turns that on keeps the state.
- **Ranges of months or local days, and frames' extremes of types with several spellings.** The first rule took both in, and [gave wrong answers](runs/tested-runs.md).
- **`AND` and `OR` as values.** They stay true, which is enough for a filter, but can turn from false to NULL.
- **Other views.** One may be replaced by a version that keeps its state.
- **Arithmetic and casts of a moving column.** Most are monotone, but nothing has needed them yet.

A group whose count passes through zero in a burst is erased with its maximum. That is safe, since all its rows are still to come back, with values that are as good.
