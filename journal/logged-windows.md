# Windows whose log is their state

**Problem.** The three [fraud rules](../examples/marrowgate/fraud.sql) took 2.6 to 4.9 µs an order with replication, or about 9 cores at the full load. Each order decoded and encoded
a leaf of its partition's [tree](window-costs.md), whose new size then moved it in three stores. The limit is about 0.085 µs: one or two overlapped cache misses, and the order's bytes written three times.
Prototypes that knew only those three queries, with integer keys and no NULLs, took 0.69 to 0.88.

**Decision.** Over input that only grows and has a watermark, a shard stores chunks of its input. Only its leader has an index, off the heap and within the store's budget.
One mechanism, in `dataflow/logged`, serves all calls. What it cannot do makes a shard move to the trees, and later back.

## The design

| Part | What it is | Why |
| --- | --- | --- |
| Rows | The sortable bytes that trees get too | Any key and any row work, and so do queues, passes and the move to trees. |
| Index | A hash table to one block for each partition, with a sorted slot for each row | A slot has the time and running totals, or a Fenwick tree's node for an extreme. So no frame's width matters. |
| Results | None is stored. An epoch's rows of one key are merged in together, and the rows in their reach are computed before and after. | One rule covers frames, `lag`, `lead` and as-of joins. A join's match is found by a running count of the right side's rows. |
| Undo | The rows of the last six epochs stay in memory. A hash of all rows ties the log to the index. | A rollback removes just those rows. Watermarks come from commits, so nothing that was trimmed is needed again. A random token would break the simulation's determinism. |
| Expiry | A round goes through the index in the order of the hashes, and writes what is still needed from before a horizon as a new base. | Old chunks go unread. The cursor is a hash, so it outlasts a rollback, a resized table and a new leader. |
| Running totals | The base has a carry for each partition. | The horizon splits the rows exactly, so none counts twice. |
| Rebuilding | In the first half of each epoch, while the input waits in chunks of its own | Only this view waits. Without input it is not even behind. |
| Out of memory, a huge revision, a `NaN` | The log is fed to the trees without output. | Trees already spill to disk and revise at any pace. |

## Options that lost

- **Parking cold keys in a table of their own** when memory runs out. It needs no trees, but one hot key in a backfill can exceed any budget. It would then have needed paging, an expiry for
  parked keys, and a resumable revision besides. The move to trees gives all three for about 300 lines.
- **No index for an as-of join's left rows**, as in the prototype. That is cheapest beside a small right side. Beside a large one with a partition 5 s behind, each epoch would read some 60 chunks again.
- **Cleaning by looking up each row of the oldest chunk** (built, in 988b9da61). It needs no horizon, but took 14 to 16% of all time, and cannot hold a running total.
  Its first form let a chunk with a row from the far future wait ever longer, which blocked the queue behind it. The test of bounded growth found that.
- **Forcing the slots' accessors inline** gained nothing that could be told from noise.

## Figures

The real dataflow ran over a leader's and a follower's real store and files, on one thread, with an eighth of the rate, keys and shards, so that each shard had its full load.
The figures are ns of CPU for each order: shipping, the leader, two followers and three replicas' files, but no decoding or network. Some 200 ns of the files are syncs that all views would share.
The machine had a load of about 50 on 32 CPUs, and equal runs differed by up to a half. Each range is of three rounds.

| Rule | Trees, measured earlier | First log, 988b9da61 | With short rows and rounds, 83054c614 | Bytes of delta | A replica, MB | The index, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Sliding count | 4,920 | 1,600 to 1,720 | 890 to 940 | 59, 27, 16 | 393, 170, 95 | 310 |
| Two `lag` | 4,680 | 1,240 to 1,340 | 1,120 to 1,320 | 63, 32, 30 | 232, 116, 129 | 240 |
| As-of join | 2,650 | 960 to 1,060 | 920 to 960 | 45, 30, 31 | 46, 35, 35 | 80 |

About 400 of the count's gain in the last column belong to plain maxima above it, which landed in between. Leaving the frame's limit out of its rows took its delta from 27 to 19 bytes, and the
rounds to 16. The rounds took cleaning from 16% to 10% of `lag`'s time. Noise hid the other changes' own gains.

At full size, that build took **760 to 840, 1,200 to 1,550 and 810 to 1,030**, while the machine's load rose to 105. Its indexes took 2.3, 1.9 and 0.7 GB.

Storing each time as its distance from its chunk's latest, with rounds a quarter more seldom, then took the deltas to 10, 26 and 26 bytes, and a replica to 62, 102 and 29 MB.
The guess was a tenth less CPU time for `lag`. No gain could be told from noise, and it stayed for its bytes.

Five rules that nothing was tuned to ran in turn with their trees, from the 36th second, beside two other such runs. Their views had equal checksums.

| Rule | Trees | Log |
| --- | --- | --- |
| Sum of a product and a maximum, over 30 s of each buyer | 6,380 to 7,320 | 1,780 to 2,090 |
| Average of a seller's last 20 prices | 8,120 to 8,900 | 1,650 to 1,890 |
| `lead` by seller and country | 4,140 to 4,480 | 1,610 to 1,810 |
| As-of join of orders with orders, by buyer | 3,500 to 3,850 | 1,370 to 1,970 |
| Running sum of each buyer | 3,740 to 4,200 | 1,390 to 2,100 |

**The goal of 1 µs is met only by the count and, barely, the join, and the limit is 9 to 25 times away.** The profile is flat. Of `lag`'s time, shipping takes 12%, finding the lists 12%, merging and computing 21%,
decoding the output and the view's own filter 12%, and rounds 10%. The rest is the store's.

## What it costs

- The indexes are large: 5 GB in all for the three rules at the full load, where the prototypes took 2.7.
- A new leader makes the view wait, [unless the move was planned](indexes-before-moves.md), until it has read its shards' logs. For an eighth of all shards that took 1.2 s of one thread for the count,
  0.8 for `lag` and 0.13 for the join. So a node's share is about 6 s, and after a failover under the full load these views will fall behind for a while.
- A view's watermark stands still while it has any work left. So a view that stays behind for minutes fills its indexes and moves to the trees, just when it needs its speed.

## What is left

- [The full load](indexes-before-moves.md#at-the-full-load) still misses its limits.
- The output could skip the columns that nothing reads. Rows could travel in blocks of columns, at half the cost.
- Running extremes, `rank`, `EXCLUDE`, sums of floats and extremes of text still use trees, and one such call takes its whole window there.
- A sum over a `NUMERIC` whose scale varies from row to row moves its shard to the trees.
