# Moving work without a pause

**Problem.** In release 0.1.0, every change of shards' leaders was a new generation. Events stood still for 0.3 to 0.6 s, every transfer of
a replica began again, and every reader took other partitions. Because a move cost so much, four rules with long waits decided when one was
worth it, and they [set each other off](balancing.md).

**Today.** A barrier names the members and the shards' leaders of the next epoch, and each epoch's plan names the reader of every partition.
A move costs no pause, so [one rule](../docs/internals/flow-control.md) can make small moves all the time. A generation ends only with a failure or a new
leading coordinator.

The options below were reasoned through unless they have a figure.

## How a lead moves

| Option | Verdict |
| --- | --- |
| A new generation after the open epoch has committed | What we had. A rolling restart of six nodes took 12 generations in the simulation, and now takes 2, one for each leading coordinator that stops. |
| Workers act on the placement when the log's change reaches them | They hear of it at different epochs, so two seal the same one. `commit.pml` finds that in 24 states (`WITHOUT_LEAD_IN_PLAN`). |
| The barrier carries a difference from the last placement | Small, but a worker that joins has nothing to apply it to, and would need a barrier of its own. |
| **The placement goes into the log as before, and the next barrier carries its members and leaders whole** | One barrier for all. It is about 50 kB at 1,000 workers, and only when something has changed. |

Because the log has the move first, a recovery needs nothing new: any replica of the last commit may lead, whoever led last. The only
new safety rule is that the new leader waits until it has applied the old leader's last delta.

## How a partition moves

Only the old reader knows where it stopped, and only after the barrier.

| Option | Verdict |
| --- | --- |
| The new reader starts at once, from the last commit | Counts events twice. `partitions.pml` shows it (`WITHOUT_REST`). |
| The old reader sends its offsets to the new one | Saves one commit's time, and adds a message that can be lost, for the live reader and for each backfill. |
| **The partition has no reader until that epoch has committed** | No new message. The leader closes the next epoch early, so the rest is about one commit long. |

Partitions are weighed by what arrives and what waits in them. What a reader takes in would be the obvious measure, but in a backlog it
makes the slowest worker look the least loaded. A partition that is more than a fair share would fill whichever worker got it, and
go round for ever, so a reader keeps its hottest one until it has the lowest weight.

## What is left of the controllers

Counted are the leader's loops that move work or give up on a node, and the worker's pace of transfers.

| | Before | Now |
| --- | --- | --- |
| Controllers | 11: relief, levelling, restoring, warming up, slow disks, hot shards, the wish for a handover, patience with blame, probation, rehoming, the pace of transfers | 6: weights, the levelling of partitions, stalls, probation with slow disks, rehoming, the pace of transfers |
| Named constants in them | 44 in 9 classes | 20: 19 in the leader's limits, and 1 in the replicas' |
| Meanings of "behind" | 6, three of them by the producers' timestamps | 1, and "four times behind" for a deep backlog |

Three more controllers are as they were, but go by the new signal: the length and size of epochs (10 constants), the size of backfills (9), and the detection of silence (3). That makes
**9 controllers with 47 constants: 41 in one class of the coordinator, and 6 in one class of the worker's replicas**. The intervals that grow with the cluster are in `Timings`. Not counted, and still beside their code,
are the limits of the gateway's admission, of the store, of reading and writing on a lane, and of leases.

The deleted controllers were not switched off one by one in new runs. Their worth comes from [their own measurements](balancing.md).

| Deleted | What it was worth | What does its job |
| --- | --- | --- |
| Levelling | 7% more throughput in one replay, for three pauses | The rule, which evens out loads for as long as ingest is behind |
| Relief, and restoring | A worker at a quarter of its speed was borne within 18 s. A flood had 13 handovers. | The rule |
| Warming up in three steps | A return without it cost 10 to 15 s at a quarter of the rate | The rule, from a weight of 10 |
| Hot shards as heavier leads | Nothing: no run needed it, and it kept two doublings from ending | Nothing. They are still reported. |
| Fewer replicas for a slow CPU | Less than nothing: it caused the last stale spell of a spike | Nothing |
| A slow disk's own weight and its wait of 10 minutes | Relief within 8 s | The one probation. Replicas move from its fourth term on. |
| Waiting for calm before a handover | Fewer pauses | There are none |
| Six seconds for a generation's first five epochs | Fewer rollbacks of cold workers, but a leader that could not receive stalled commits for 7 s | Six seconds for any work, and 0.7 s for a worker that is deaf |

## Blame

With two of six nodes cut off, some shards have one replica, and commits wait. The old leader went on opening epochs, found them overdue, and
blamed whichever healthy node was listed as late. The rollback was needed by accident: a replica that is built meanwhile never gets the deltas of epochs that
were sealed before. Now no epoch opens while a shard lacks replicas, and only those shards are rebuilt at first, not everything that the two nodes held.

A worker said nothing until it had loaded its replicas, so after a power cut a slow starter looked dead, and its replicas were moved after 3 s. It now reports
that it is loading.

`InterruptionsTest` times these cases in the simulation, on six nodes:

| | Before | Now |
| --- | --- | --- |
| The leader can send but not receive | 7.0 s | under 2 s |
| A worker can send but not receive | 2.3 s | under 2 s |
| A worker's rows are lost | 2.3 s | under 2 s |
| Two nodes are cut off | A healthy node was left out | None is |
| The leader is killed | Healthy nodes' shards changed leaders too | Only its own do |

## On real processes

There is one run of each fault, on one virtual machine of 32 CPUs that held two clusters at a time. Each had four nodes on 8 CPUs, and took 1.3 million untidy
events a second with one hot partition. That was meant to be 70% of the best rate and turned out to be about all of it. Every run was 33 s behind after its cold start
and stayed behind, so **these runs say nothing about freshness, or about gaps in a healthy cluster**. Nothing was run on separate machines.

| | Before moves (f9218fad) | With moves (ecbf0923) |
| --- | --- | --- |
| Generations after the first, with two kills | 8, of which 2 blamed a healthy node | 2 |
| The same with two orderly restarts | 8, of which 2 blamed a healthy node | 2 |
| From a kill to the new generation | 0.2 and 0.3 s | 0.4 and 0.4 s |
| From a pause to the new generation | not run | 1.0 s, three times |
| No new events after the first kill | 2.4 s | 2.0 s |
| After the second, 23 s later | 12.0 s | 6.8 s |
| After the first orderly restart | 1.8 s | 1.2 s |
| After the second, 23 s later | 2.5 s | **9.1 s** |
| After all nodes were killed for 3 s | not run | **28.5 s** |

The two builds also differ in the length of epochs and in other speed work. The runs with kills and restarts were stopped before their tables were checked, and the other two
were exact. One of those left out a healthy node during its cold start. Two things changed afterwards, and [later runs](losing-a-machine.md) have both:

- The second fault came before the first node was back in sync, so commits waited for replicas. That node had been fetching one replica at a time, because ingest was
  behind. Far behind, a returning worker is the quickest way to catch up, so it now fetches at full speed.
- After all were killed, the generation began 17 s later, and its first commit took 11 s more. The likely cause is that cold code was given a full epoch of 100,000 events a lane. A
  cluster whose workers are all cold then started with 2,000. [That gained nothing](losing-a-machine.md#after-a-power-cut), and is gone.

The benchmark showed each pause as a stall of 5 s. Its watcher waits that long for a gateway, and then goes to the next, which was the next to be paused.

## Wrong guesses

- **Doubling the patience after every rollback is safe.** A worker whose rows are lost still receives deltas, so it was taken back after its
  probation, and stalled commits again, now for 2.2 s. If leaving a node out has helped, the patience was long enough.
- **Whoever has not stored a sealed epoch is the slow one.** If it waits for a leader's deltas, the fault may be that leader's. Only a worker that waits
  for nobody is left out without a rollback.
- **A new leader should recover at once.** It is elected before its predecessor's worker counts as dead, so it started one generation with that worker and
  another without. It now waits until every late worker has either answered or failed.
- **A worker that reports an old barrier is deaf.** So does one that has just been paused. It has to go on reporting so.
