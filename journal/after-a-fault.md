# Where the seconds after a fault go

## The problem

When the leading coordinator's node flapped or stuttered, freshness had a p99 of 5 to 19 s. The other nodes were 80 to 97% busy and took in little, and [nobody had traced why](coming-back.md#on-five-nodes).

## The simulation does not show it

Five simulated nodes were made 70% busy with decoding, and the leader flapped. The election took 0.4 s and the wait for the old leader's worker 0.65 s. The lag peaked at 1.6 s, and the lanes read all the time.
**We had guessed that the steering takes a fault's wait for the events' price, or that moving partitions leave epochs empty. Neither was a large cause.** The causes lay in stages, pins and cold code, which cost nothing there.

A first try had 140 µs events, so that one poll took 0.3 s. There the new leader's first budget of 100,000 events led to three rollbacks and a lag of 15 s. That was not looked into.

## A real cluster, epoch by epoch

Four nodes of one CPU and 2.5 GB took 1.1 million events and 1,200 queries a second, into four views over 1.5 million keys. Brokers, clients and at times other programs shared their CPUs,
so freshness varied widely, and all runs are single. The leader printed each epoch's budget and each worker's events and times. The leader was stopped for 2 to 4 s in every 6 to 8:

| Seconds | What happened |
| --- | --- |
| 0 to 0.5 | The election |
| to 1.15 | The new leader waited for the old one's worker, in case it was only late |
| to 2.1 | The placement, the first barrier and the first commit, in cold code |
| to 3.8 | Five small epochs took in two thirds of what arrived. Compilers had 20 to 37% of each CPU, and lanes 11 to 13%. |
| to 6.2 | More was taken in than arrived, but **the new leader's worker read 16,000 to 200,000 events in an epoch, and the others up to 400,000.** Its partitions took the p99 to 4.7 s. |
| to 8.2 | It caught up. |
| 1 to 3 s after each later stop | **Lanes took twice their usual CPU time,** small epochs took 0.8 to 1.7 s to commit, and the lag rose to 3.4 s. A kill did the same. |

## A slow lane never got to read

Barriers come by time, and in a backlog one may wait behind another. A slow lane spent an epoch on the rows that the others had read, found the next barrier waiting, and read for 15 ms.
The less it read, the sooner the others could send it more.

| Option | Verdict |
| --- | --- |
| End every backlog's epochs on cuts | A partition that moves then stops all others. |
| Lower the worker's weight | That happens already, but takes seconds, and leaves it the deltas to apply. |
| Read the whole budget past the barrier | Not built. It would change every healthy lane under a lasting overload. |
| **A lane with events waiting reads for half of the time by which the epoch is longer than usual** | Chosen, in `SourcePump`. Epochs of the usual length are as before. |

These are the events of the worker that read least, as a share of the mean, over the long epochs with a lag above 1.5 s. The last two rows took turns on one cluster.

| | Before | After | Freshness p99 before and after, s |
| --- | --- | --- | --- |
| The leader flaps | 0.65 | 0.92 | 4.7, 2.7 |
| It stutters hard | 0.41 | 0.85 | 5.1, 2.5 |
| A busy loop shares one node's CPU, and the source pauses for 2 s | 0.28 | 0.74 | 3.4, 3.4 |
| The same on a far busier machine | 0.35 | 0.50 | 11.4, 7.1 |

The figures after rest on only one to five epochs each, since the lag was soon lower. The stutter's gain is mostly chance: before, the stutterer was named after 3.7 s and not 1.4, probably since the new leader was short of CPU time and so gave it longer.
In the simulation, the slow worker's partitions went 57% as far as the mean, against 37%. The main job was not timed.

## A silent gateway pins its last epochs

A profile of the lanes after a kill had 61 of 97 samples in `GarbageCollector` in the second second, and 35 of 82 in the third. In the 75 s before a scan that just preceded the kill, it had none.
A gateway that falls silent may have begun a transaction that it has not reported, so its lease holds every epoch that it could have read: 23 in one test, until it is back or for 12 minutes.
Under load the undo log is soon too long, and [each replica then copies all rows that change, or is written whole](archives.md). All do so at once, just when the others have a node's work to take over.

To price that, a trial build could drop a silent gateway's holds. A worker was stopped for 6 s, six times in turns on one cluster, beside other load. These are the three others' CPU seconds over about 6 s.

| | With the lease | Without |
| --- | --- | --- |
| Lanes, for each million events | 1.23, 0.54, 0.71 | 0.43, 0.31, 0.48 |
| Writing segments | 0.62, 0.92, 1.14 | 0.16, 0.10, 0.28 |
| The slowest commit, s | 1.4, 0.7, 1.2 | 0.7, 0.3, 0.2 |

Freshness did not tell them apart, with a p99 of 5.3, 2.4 and 2.8 s against 2.4, 4.1 and 1.3, since builds ran on the same CPUs.

| Option | Verdict |
| --- | --- |
| A node whose last word was that it stops holds nothing | Built first, in 7d4a31c54. But a node says so while its sessions are still open, so the promise about transactions needed an exception. |
| **A gateway that has closed its sessions says so in a last heartbeat** | Chosen, and the exception is gone. If that word is lost, the stop costs what a kill does. |
| Take a refused connection as proof of death | A firewall refuses too, and a gateway that is cut off is promised its epochs. It would do nothing for a node that flaps. |
| Let the undo log grow while memory is spare | That changes what every scan costs, since a scan goes through all entries since its epoch. |
| **The same, but only while nothing scans the pin on that replica** | Chosen, in `PinWait`. It also serves an idle transaction, and the two replicas of a shard that a long scan does not read. |
| Have the confirmation of an epoch say that it will be held | Not built. The leader need not be in that majority, and a coordinator that restarts forgets what it was told, so it takes a further round among them. One held epoch costs nearly as much as 23, and a gateway whose clients use transactions nearly always has one. |
| Have the log say which gateways may begin transactions | Not built. The first transaction after a pause would wait for a commit, and the gain is as narrow. |

The wait ends when half of the store's memory is in use, or the horizon has stood for 3/8 to 7/8 of the log's allowance or of 512 epochs, by the replica's number. At 20 s of log, that is 7.5 to 17.5 s.
The undo log may then still triple while the archive waits for its turn, so no rows are copied for want of that.

One store with 8 replicas of 50,000 short rows had a tenth of them changed in each epoch, on a simulated disk. Its floor trailed by 15 epochs, and 23 were then held.
These are milliseconds of the one thread's CPU time for each epoch, checkpoints included, in three runs in turn with the rule off and on, on a busy machine. Without a hold an epoch took 2.8 to 5.0.

| Held for | Measured over | Before | After | Most memory before and after, MB |
| --- | --- | --- | --- | --- |
| 4 s | The first 4.4 s | 8.2, 10.3, 13.0 | 5.9, 4.4, 4.2 | 128, 112 |
| 20 s | The first 4.4 s | 12.3, 12.4, 14.4 | 5.5, 4.3, 7.7 | 128, 160 |
| 20 s | 32 s | 5.0, 6.4, 6.4 | 4.9, 5.3, 6.0 | |

**So a short stop no longer has this cost, and a kill has it later and spread out, but still has it:** each replica is written once more. With little spare memory nothing has changed.
Replicas that are large for their rate, as under the standard load, had waited about 10 s already, and gain little.

On a real cluster, `tidemark.pins` was empty after a node's `SIGTERM`, and had 17 epochs after another's `SIGKILL`.

### Under the main job

    bin/tidemark bench gray flap,stutter@leader,stutter,flap@leader,kill --lasts 12 --rate 150000 --queries 300 --connections 64 --keys 200000 --engine-cores 3 --memory 1500m --shards 40 --warmup 15

The nodes of 543a0068e and c113d2428 took turns, only twice each. The latter has other changes too. Five nodes shared three CPUs of a machine whose load was over 100, so this is far from the goal's load, and **the runs do not tell the two apart in freshness.**
All answers were right, and all copies in sync outside the faults.

| Failure | Freshness p99 before; after, s | Worst from the fifth second, s | Other gateways' p99, ms |
| --- | --- | --- | --- |
| A worker stutters | 0.8, 0.9; 0.8, 1.2 | 0.5, 0.5; 0.4, 0.5 | 10, 19; 12, 9 |
| A worker flaps | 1.8, **4.1**; 1.8, **4.3** | 0.7, **4.3**; 0.7, **4.4** | **37, 115**; 14, 20 |
| The leader stutters | **3.0**, 2.7; 1.5, 2.7 | **3.1**, 1.7; 0.4, **2.7** | **1,196, 961; 118, 421** |
| The leader flaps | 1.8, 2.3; 1.6, 1.8 | 0.5, 1.4; 0.5, 0.5 | **745, 1,027; 396, 453** |

After a kill the tables were fresh within 0 and 12 s of the node's start before, and 8 and 0 s after. The second run after refused all queries for about 15 s before any fault, while its cold nodes were 24 s behind. That was not traced.

## A node that returns

It was started 10 s after its kill, and began to load 8 s later. It was in service after 17 s, and had its first weight after 32 s. Compilers took 30 to 45% of its CPU meanwhile, and its gateway 17%.

## A recovery beside a slow disk

One of three nodes is lost while another takes up to 1.2 s for each fsync. Every record of the log and every epoch then needs that disk. In the simulation, a write that came at the loss took over 10 s under 8 of 12 seeds, and up to 17.6 s.
**We had guessed that the slow node had to catch up. It had all epochs already.** A trace of the messages showed three other causes.

| Cause | Fix |
| --- | --- |
| No epoch goes on while a placement is being logged. The slow node got its leads one at a time, and each move was due as soon as the last was in the log, so five came before the first barrier. | No work moves between a generation's start and its first commit. |
| A write was valid for 2 s from the last commit. It came late for the first epoch after any longer gap, and that refusal had to commit before the write was sent again. | The time since the gateway heard of that commit is added, up to the same 16 s as before. |
| The new leader named the slow node, and rolled back since that was slow to hand its leads over. The next generation needed its disk just as much. | No such rollback while a shard needs that worker's replica. |

With the first two, 2 of 40 seeds took over 10 s. With all three, 100 seeds took 2.1 to 9.2 s, with a median of 4.9. What is left is about eight fsyncs in a row, and elections that are given up after 0.2 to 0.6 s, before the slow voter has stored its vote.
