# What a window costs

**Problem.** Each window of the [fraud rules](../examples/marrowgate/fraud.sql) took 5 to 9 µs an order, where a plain sum takes under 1. The full load has 750,000 orders a second.
Three runs of `bench fraud` at that size had timed out while waiting for `timed_orders`, and their output was lost.

**Today** the operator costs 37 to 57% less. The rules [still miss their goal](runs/performance-up-to-0.5.0.md#with-the-fraud-rules) at full size.

## The timeouts

Three nodes on 4 CPUs fell 90 s behind, caught up, and had all tables right, so overload alone does not stall. With `--retention 20`, Kafka deleted unread events and all sources stopped,
as they should. The check would then have waited five minutes. That is the likely cause, since the default is 120 s. The benchmark now has Kafka keep all events while a source trails.

## The roofline

An order must find its buyer's value, and add some 20 bytes to it on three replicas. That is two cache misses on each, which a batch can overlap: about 0.1 µs.
An aggregate that does just that in place takes 0.25 µs on a quiet machine. A window's value changes its size, so the store copies it out, to the undo log and often to a new cell.
On the busy machine below, those gets and puts alone take 1.2 µs for `lag` and 1.9 µs for the count. So even an operator that cost nothing would be only 2.5 times as fast as today's.

## What each change gained

A scratch program gave the operator one real shard and a replica, with a 256th of the full load and its buyers, in epochs of 0.1 s. The as-of join got one country's 18,000 orders a second.
The figures are CPU µs for an order from the 200th to the 350th second, on the leader and then on one replica, without the operators that follow.
The machine had a load of 55 to 65. Each is one run; repeats differed by up to 8%. Each row includes those above.

| Change | Count over a minute | Two `lag` | As-of join |
| --- | --- | --- | --- |
| Before | 7.4, 1.29 | 5.2, 1.10 | 3.6, 0.10 |
| A turn's visits share lists, in place of an ordered key each, and there are fewer | 6.7, 0.82 | 4.6, 0.72 | 3.6, 0.10 |
| Single values are decoded, and the input is sorted by hash | 6.4, 0.84 | 4.2, 0.73 | 3.4, 0.10 |
| The tree keeps its path to the last leaf, and frees a leaf at a time | 5.5, 0.87 | 3.8, 0.76 | 1.5, 0.11 |
| A partition that will be visited is swept only every 4 or 16 rows | 4.6, 0.93 | 3.6, 0.79 | 1.5, 0.11 |
| Rows are shorter, final ones drop their results, and two spare rows get no visit | 4.6, 0.94 | 3.2, 0.70 | 1.6, 0.11 |

The count's values take 16% more bytes than before, since it frees later. Those of `lag` take 8% fewer.

In a profile of three nodes afterwards, at 100,000 events a second, the three windows had 1,605 samples of their own and 692 in the store. For all views together, the main job's
included, replicas had 1,166, aggregates 888, compaction 600 and the log 202. Within the operator no step has over a sixth.

## What failed, or was not built

- Padding values to a few sizes, so that they stay in their cells, gained 6 to 8%, which is within the noise. It took 7 to 22% more bytes.
- The JVM's default limits on inlining gained as little.
- A second operator on raw bytes, only for a `lag` or a count at the end of a small partition, should save a seventh of the rules' whole cost by the profile. It would repeat the rules of frames and freeing.

## Behind, a window costs more

At full size the backlog of the cold start got all three windows [left behind](falling-behind.md), and they were mostly still behind after 80 s, while as few as 7 of 20 cores worked.
We forced that on one node with 4 CPUs at 300,000 events a second, and logged each epoch's pace.

Stored events lie in all shards, and the first shards of each epoch took all the rows that the view was allowed. So some shards could reach the present while others held the oldest events.
Each of those then rewrites the frames of later ones. One such burst left the main job 3 s stale. Each shard's log now gets an equal share. In one run each, the three views went from
9.4, 6.9 and 17.5 µs a row to 7.9, 6.4 and 13.0, and the worst staleness of a view beside them from 4.1 to 1.4 s. The price is that each shard decodes a chunk in each epoch.
This was not measured at full size.

The log also showed three more things, of which the first two have [since changed](catching-up.md):

- A view's rows grow only while an epoch's work takes under 133 ms. A cluster that is slower than that for other reasons gives them little, even if cores are idle.
- Views grow and shrink by the same factors, so one that starts with a fifth of another's rows keeps that ratio.
- A window in a burst gets ever more rows, even while other sources are catching up.
