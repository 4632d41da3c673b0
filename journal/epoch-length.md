# How long an epoch is

**Problem.** A longer epoch writes a key that changes often only once, and spreads its barriers and fsyncs over more events. A shorter one
shows events sooner. The main job should keep its freshness p99 within 200 ms, on as little CPU as it can.

**Today** the length follows from [measured prices](steering-by-prices.md). It is at least 80 ms, [more in larger clusters](shorter-routes.md), and up to 5 s [at rest](idle-epochs.md). Busy lanes get up to 200 ms,
so at the full load **the goal of 200 ms is given up** for an eighth of the CPU time. It had been missed at 80 ms too, and the workload's limit is 2 s.

## Longer for busy lanes

An epoch lasts four times as long as its events take the busiest lane, from 80 to 200 ms, and never longer than it takes to fill. So lanes that are under a quarter busy keep 80 ms, and writes and DDL end an epoch at once, as before.

A throwaway patch set the length in 543a0068e, on 32 AMD EPYC CPUs that ran nothing else. **The rule itself was not timed, and these runs ended before their answers were checked.** The main job had its full load on 8 cores,
and the length changed every 10 s, three times round in the order 80, 140, 320, 200. The compiler was still settling, so it is left out of the ratio.

| Epoch, ms | 80 | 140 | **200** | 320 |
| --- | --- | --- | --- | --- |
| Cores busy | 5.27 | 4.72 | 4.50 | 4.33 |
| Of that lanes, and the optimising compiler | 2.39, 0.17 | 2.15, 0.09 | 2.05, 0.06 | 1.94, 0.04 |
| Ratio | 1 | 0.91 | **0.87** | 0.84 |
| Queries' p99 in 5 s: median and worst, ms | 5.9, 8.8 | 6.5, 7.2 | 6.6, 8.1 | 8.2, **12.0** |
| The worst of six samples of the lag, ms | 164 | 262 | 294 | 480 |
| From barrier to commit, ms | 48 | 61 | 82 | 118 |
| The busiest lane's time for events, ms | 33 | 47 | 67 | 91 |
| Written, MB/s | 177 | 163 | 158 | 153 |

In a second run, one client inserted a row about twice a second, which ends those epochs early. The job took 5.10 cores at 200 ms against 5.67, and an insert took 70 ms against 67 at the median, and 194 against 161 at worst.
A rollback now repeats up to 120 ms more of events. Failovers and the light load were not timed.
The rule itself ran on one node with 300,000 events a second, on three busy CPUs. It chose 200 ms, all answers were right, and freshness had a p50 of 210 ms and a p99 of 421.

| Option | Verdict |
| --- | --- |
| Always 200 ms | A light load would lose freshness for next to nothing. |
| A limit of 320 ms | 3% more, but the lanes' longer bursts took queries past their 10 ms. |
| A multiple of the commit's time | Not built. Waits for a far node would count, and longer epochs do not lower those. |
| The lanes' busy share of a second | Not built. It has no feedback, but needs a further measurement. With the chosen rule a longer epoch has more events, so loads near the threshold drift between the bounds. |

**Five cores are still too few.** With 200 ms the cold start left a lag of 12 s. They then took 3.1 million events a second, were 4.6 s behind after a minute, and queries had a p99 of 24 to 55 ms.

The disks levelled off at 11 GiB in the first run, and memory was 14 GiB after 150 s.

## How it was first measured
One run of the main job at full size on 8 cores, shortly before 8a5088d. A throwaway patch changed the length every 10
seconds, so that each window holds one audit and all lengths meet the same tables. It also logged when each step of an
epoch ended. Each length had two windows, but 150 ms only one. The compiler was still at work in the first two windows,
which are the first for 200 ms in both rows.

| epoch, ms | cores busy | freshness p50, ms | freshness p99, ms |
| --- | --- | --- | --- |
| 100 | 4.80, 4.66 | 141, 139 | 321, 220 |
| 150 | 4.50 | 184 | 343 |
| **200** | 4.75, 4.24 | 230, 219 | 350, 352 |
| 200, with fetches that ignore the barrier | 4.78, 4.61 | 247, 240 | 384, 399 |
| 300 | 4.25, 4.22 | 302, 304 | 470, 504 |

When the last node ends each step, in ms after the barrier, as median and 95th percentile:

| epoch, ms | rows sent | stage 1 | stage 2 and seal | followers applied | committed |
| --- | --- | --- | --- | --- | --- |
| 100 | 3, 6 | 22, 50 | 28, 60 | 42, 87 | 50, 98 |
| 200 | 6, 9 | 44, 67 | 54, 88 | 77, 130 | 87, 143 |
| 300 | 7, 11 | 57, 82 | 69, 100 | 99, 137 | 111, 150 |

## The first choice
For a goal of 500 ms, 200 ms stayed. Keys have long tails, so length buys little: 300 ms takes about a tenth less CPU than 100 ms, and two
windows of one length differ by as much. But 300 ms has no room under the target, and 200 ms has 150 ms.

An earlier run of its own at 300 ms, on the build f7df602, agrees: 1.88 CPU seconds per million events with a p99 of
530 ms, against 1.95 and 424 ms at 200 ms on 458a171.

## Going to 80 ms
At 100 ms the p99 was 220 to 321 ms, for about 5% more CPU than at 200 ms. So a goal of 200 ms needs a shorter epoch still, and a
quicker commit. A cluster that trails goes back to 200 ms, so it pays for short epochs only while it has the room.

A run that cycled through 50, 80, 120 and 200 ms gave no result: its host starved the virtual machine, and it ran out of time. In another
there, the main job never caught up on 12 cores. Applying rows before the barrier, and reusing parcels' and deltas' arrays, were not built.

## Why epochs waited for "storing deltas"
On 16 machines, 139 of 160 samples showed that step. Reading the code gave two causes; neither was measured on such a cluster.

- **The label was wrong.** A worker showed it from its seal until the commit, also when its disk had long held the epoch and it was running
  the next. With epochs in flight that is nearly always. It now says whether it applies, syncs or only waits.
- **Deltas queued behind the next epoch.** Each replica was tied to one lane, and a stage was one long task on every lane. Now any lane takes the
  oldest delta, and does so between the shards of a later stage. A stage also no longer waits for a lane that took no shard.

## Syncing a delta before it is applied
The commit "Try syncing a delta before it is applied" (23d9bea6) logs a follower's delta as it arrives, so that the sync overlaps the apply. The two orders
alternated every 3 s. Both runs were in a backlog on overloaded machines, with epochs of 400 ms.

| run | order | epochs | last seal to commit, median and p95, ms |
| --- | --- | --- | --- |
| 1 | sync first | 40 | 82, 315 |
| 1 | apply first | 37 | 110, 277 |
| 2 | sync first | 21 | 83, 462 |
| 2 | apply first | 19 | 63, 361 |

The runs disagree, so they show no gain. Applying first stays, because the other order gives rollbacks and checkpoints a record to mind
that the replica does not hold yet. A slow disk is where it could still pay.

## Timing the last fetch
This was measured while each lane had its own reader. [The shared reader](sharing-readers.md#waiting) still aims its last fetch at the barrier.

A fetch that has caught up waits in the broker until it is worth its cost, for up to 50 ms. Whatever lies there when the
barrier comes shows a whole epoch later. A lane knows when its next barrier is due, so it now lets no fetch wait past
14 ms before that. This takes about 20 ms off the median and 40 ms off the p99, for one more fetch an epoch.

Holding the barrier for a last fetch would gain another 14 ms. It was not built, since every commit would then wait for
the slowest broker.

## Wrong guess
I expected the fsync to be much of the time to a commit, and planned to overlap it with applying. The fsync and the Raft
record together take 10 ms. Nearly all the rest is CPU work, which overlapping cannot shorten.
