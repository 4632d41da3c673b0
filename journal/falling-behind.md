# Views that fall behind alone

A source has one reader, so its slowest view set the pace of all. One skewed join left a plain stock view 49 s stale on idle cores. One `UNION ALL` with
a source that had an hour's backlog froze a view that did not read that source.

**Today** a view that would hold others back is *paced*. It takes the input that fits a quarter of the epoch's deadline, and the rest waits in an `InputLog`
before each edge by which rows enter the view. The commit record counts the stored bytes, and the view is behind while that count is not zero.

## Where the input waits

| Option | Outcome |
| --- | --- |
| A cursor of its own in Kafka, as a backfill has | It stores nothing. But retention or compaction can take the events at any time, a second reading must repeat each rejection and each verdict of lateness, and tables and views need a queue anyway. Not built. |
| The operators' own queues | They come after the edge, so a costly formula has run before a row can wait. |
| **A log before each edge** | Chosen. Backups, moves of shards and rollbacks need no new code, since it is ordinary state. It costs three compressed copies of the columns that the view reads: about 10 bytes each for a `bigint` event. A view that never catches up reaches its quota, where a cursor would have gone on until retention. |

We had expected to forbid shared state across priorities. It was enough to exempt single edges: those of an operator that reads another view's table in place never wait.
The view's other inputs then only seem to come from a slow source. The price is that a costly formula on such an edge still delays everybody.

Stored rows have the old version's columns, so a replacement cannot inherit them. It waits until the kept operators' logs are empty, in an epoch after which nothing more is stored.

A new view that could not keep up never finished its `CREATE`, since its sources no longer waited for it. It is now published as behind once its stored input has grown for 5 s.

## Who is paced

Pacing is a mode, and being behind is only its possible outcome. So a wrong suspicion costs one more stage in each epoch for a minute, and seldom a refused read.

A worker cannot tell a costly view from a backlog that all share, so the leader decides, by the lanes' CPU time for each view. It looks for a gap in the sorted costs of a late source's readers.
A share of the total would not do: of 500 equal views, some 450 together always take nine tenths. The factors of ten and three were chosen, and not tuned.
Going by elapsed time failed: on a machine with a load of 200, a plain `GROUP BY` was left behind. A quick verdict now also needs 30 µs of CPU for each row.

## What each change gained

Three nodes shared four CPUs of a machine with a load of 45 to 90, without their warm-up. Each figure is one run: the p99 age of the cheap view, in seconds.
The costly formula is a regular expression of about 2 ms, at 9,000 events a second.

| Change | Neighbour | Before | After |
| --- | --- | --- | --- |
| Pacing | A skewed join on the same source | 49, on six CPUs | 0.13 |
| | The formula on the same source | 21, on six CPUs | 0.8 |
| One least turn for each view, in place of 2 ms in each shard, and no queueing in the measured time | Three such formulas | 2.7 and rising | 0.43 |
| Suspecting a view when epochs get slow, and rolling back those under way | The formula over the cheap view, at its onset | Over 9 | 2.9 |
| A verdict after one epoch, if the view took seconds of it | The same | 2.9 | 1.8 |
| Aiming at 0.2 s, and not growing near that | The formula after an aggregate | 1.2 | 0.6 |
| Epochs of 0.25 s while other views have no part in the load | State that outgrows memory, on its own source | 2.0 | 1.1 and 1.3 |
| A reserve of events for those views' sources | The same | 1.3 | 0.9 |
| A small first budget for a source that joins others | A large join on its own sources | 1.3 | 0.8 |

A paced inner join pays for the bytes that are left of its pairs after combining, down to a sixteenth, so that time ends its turn. The first poll of a source takes 16 events
and not 4,096. Neither was measured by itself.

A view's rows for an epoch first grew in every fast epoch, also without input, so a quiet spell lifted the limit. With a formula after an aggregate and 3,200 events every 8 s,
each batch then left the cheap view 2.2 to 2.8 s stale. Growing only from the rows that the view has taken makes that 0.5 to 1.3 s. These are the worst ages in three batches of one run each.

**What is left is the onset.** The cheap view is stale once, until the leader has its verdict: for 1 to 1.8 s, and 2.3 to 3.5 s on nodes that had just started.
Without further input, the formula and a self-join caught up on 3.6 of the four CPUs. The main job was not measured.
