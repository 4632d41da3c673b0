# Rankings without lockstep

**Problem.** A ranking's shards [share a threshold](top-n.md#a-threshold-for-all-shards), which cuts its candidates from 40,000 to a few hundred an epoch. If too few rows are left before it, the shards must look again in the same epoch. So
in every epoch all workers waited for the ranking's verdict, and that waited for the slowest worker. Nobody sealed, sent a delta or began the next epoch before.

**The observation.** The verdict is nearly always "no change". Each lifting asks for eight times the spare rows, so after three or four of them no threshold is ever imposed again. Tightening is never urgent.

## The choice

The round through all shards is now a **review**, which only some epochs hold.

- Without one, the threshold's operator still counts. When it wants to tighten, or half of its spare rows are gone, it asks, and the leader holds reviews for the next 5 s. So does a cluster at rest.
- If the count falls under the limit in an epoch without a review, the operator says so in the epoch's result, and **that epoch rolls back**. Its events are read again, and its writes are sent again.
- The leader then holds reviews for ten minutes, and every generation begins with 5 s of them. So the second try succeeds.
- A shard seals as soon as no later stage involves it. Without a review that is after stage 1, for all but the ranking's own shard.

Right answers do not rest on the leader's timing. An epoch without a review commits only if the operator has counted enough rows in that very epoch. No graph and no stored byte changed, so a view of an earlier release goes on with its threshold in force. Every size of cluster works alike.

The price is one rollback if a ranking falls from half of its spare rows to under its limit before a review can come, which takes about two epochs. That can happen three or four times in a view's life. At first nothing else bounded it, and [one user's new views](runs/tested-scale.md) rolled all tables back every 7 s. So a miss brings the old lockstep back for ten minutes.

| Option | Why not |
| --- | --- |
| Lift the threshold for good from 16 workers on | One lane pays about 15 ms in every epoch, and all 100 ns for each event. It is a switch, and a rollback of the lifting epoch must not be forgotten. |
| No threshold at any size | Three nodes would pay that too: some 4% of their CPU time. |
| Let the view be behind for two epochs when it runs short | No rollback, but pins and sinks would meet epochs in which the leaderboard has no answer. |
| Have the ranking read the shards at its epoch, after they have sealed | Exact, but a second way to move rows, which would run three times in a view's life and so hardly be tested. |

None of these was built. Their costs are those of [the earlier measurements](top-n.md).

## The ranking's own worker still waits

Its other shards seal at once, but it begins the next epoch only when its last shard has sealed. Letting it go on would take two epochs under one budget, and lanes that leave a stage for an earlier epoch's. A model of 64 workers in a backlog says what that would gain.
Each takes a random, log-normal time for stage 1, and none may be over two epochs ahead. The figures are the share of the time that they work.

| Spread of the logarithm | All wait | **One waits** | None waits |
| --- | --- | --- | --- |
| 0.15 | 71% | **96%** | 97% |
| 0.3 | 51% | **87%** | 89% |
| 0.6 | 28% | **60%** | 62% |

So it was not built. The trace of 64 machines will show whether it matters: that worker would be the last at `exchange`.

## Checks

`LeaderboardTest` compares a ranking with its query at every epoch, while leaders fall slowly, at once and by a write, and through faults and moves. It also shows that all other shards seal while the ranking's rows are held up. `SharedThresholdTest` checks the operator's requests.

**A wrong guess.** The first test of a sudden fall saw no rollback. Its single large insert had only asked for a review, and the reviews that followed had no rows to pick a threshold from. So a table that is written in rare batches seldom gets a threshold at all, which does no harm.

[Sixteen nodes](runs/sixteen-nodes.md) has the measurements.
