# How long an epoch is

**Problem.** A longer epoch writes a key that changes often only once, and spreads its barriers and fsyncs over more events. A shorter one
shows events sooner. The main job should keep its freshness p99 within 200 ms, on as little CPU as it can.

**Today** the length follows from [measured prices](steering-by-prices.md). It is at least 80 ms, [more in larger clusters](shorter-routes.md), and up to 5 s [at rest](idle-epochs.md). At the full load, [55 and 160 ms](main-job-cpu.md#at-the-full-load) both
gave a worse p99 than the better of two runs at 80 ms, and neither took less CPU. Those runs also missed the goal of 200 ms.

## How it was measured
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
