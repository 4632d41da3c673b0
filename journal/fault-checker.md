# The fault checker

**Problem.** The simulation runs each node on one thread, with a fake disk and network. It cannot see races
between threads, the gateway's protocol or real Kafka.

**Today.** A checker records what clients of real processes send and get while nodes fail, and compares the record with its own
computation. It was written from the documents alone, by a model that had not written or read the engine. The engine was opened only
afterwards, to plant bugs and to find causes. [Testing](../docs/internals/testing.md) lists the promises that it checks, those that it does not, and the latest results.

## Choices

None of the alternatives was built.

| question | choice | why |
| --- | --- | --- |
| How to cut the network | A TCP proxy, which finds the caller of each connection in `/proc` | Namespaces need privileges. A packet filter that drops one direction also stops the other, for lack of acknowledgements. The price: a dead node's port accepts and closes, instead of refusing. |
| What Kafka holds | A `read_committed` consumer's record | A producer does not know the fate of events sent during a broker's crash. Lag counts from when that consumer had an event, so it is never overstated. |
| Writes of unknown outcome | The writer takes a new name after one | Each writer's effects are then a prefix of its writes, and one number for each writer fixes all tables at an epoch. No search through orders is needed. |
| When the next fault starts | After full health | Two lost disks in a row are not covered. `two-at-once`, `flap` and `forgetful-majority` strike during recoveries. |
| How to judge a replaced view | Each row names its version, which also scales its total and moves it in the index | One row then fixes the whole epoch, so a dependent or an index of the other version cannot pass. Versions read Kafka and a view in turn. |
| How to judge a subscription | Its copy at each `commit` is recorded as a read | Every check of reads then applies to it unchanged. One of those found the only bug in them. |
| Changes of nodes | Each is undone before the next fault | Gateways and coordinators keep their numbers, so all other faults work as before. The price: a cluster never grows by more than one worker. |

## Planted bugs

All ran on two busy cores, at 4,000 events a second.

| bug | the patch | faults | verdict |
| --- | --- | --- | --- |
| A replayed batch | After a rollback, partition 0 resumes 10 events before its committed offset. | 2 | Exactly once broken 425 times, Atomic new views 5, Epochs rise 5 (offsets fell). |
| A stale read | One coordinator, not a majority, confirms an epoch. | 2 | Epochs rise broken 127 times, No lost updates 8. |
| A skipped fence | Workers take barriers, rows and deltas of any generation, and the log takes such commits. | 8 | Recovery broken: nodes ended by themselves 3 times. The one whose log was read had stopped on storage's own invariant. No wrong answer was served. |

## Runs

The machine had 32 cores and a load average of 85 to 220 from other work. The figures say what the
checks find when threads are preempted all the time. They say nothing about recovery times.

| commit | clusters | faults | events a second | answers | time limits |
| --- | --- | --- | --- | --- | --- |
| 6268cc8 | 3, 3 and 5 nodes | 80 | 20,000 | **A confirmed transaction was lost, and a refused one took effect.** | Missed. Two runs ended early, unhealthy 60 s after `kill-all`. |
| d47cc35 | 3, 3 and 5 nodes, no optimizing compiler | 3 | 20,000 | Right. | No cluster caught up after its first fault. |
| a0f7707 | 3, 3 and 4 nodes | 140 | 5,000 | Right, but for `max_staleness`. | Missed after 4 faults, and freshness reached 9 s between faults. |
| a0f7707 | 3 nodes, 24 writers each | 5 | 1,000 | Right, but for `max_staleness`. **A node crashed.** | Missed. |
| c74e025 | the same | 5 | 1,000 | Right. | Freshness missed once, 10 s after the start. |
| c74e025 | 3 nodes, 8 writers each | 8 | 5,000 | Right. | Ended early, unhealthy 60 s after a fault. |

On 9246a55, ten runs on 8-core virtual machines kept every promise: 400 faults, 92 million events and 22 million checks.

What they found in the engine:

- Two writes on one gateway could get the same id, and each other's outcomes. It happened once in
  80 faults, with no failover under way. More writers turned it into a
  `ConcurrentModificationException` after about a minute, which named the place. c74e025 fixes it.
- With `max_staleness = '2s'`, answers were up to 19.7 s stale just after the broker returned, and up
  to 11.5 s after other faults.
- On starved processors, coordinators elected and deposed leaders for up to a minute.

## Replacements, upserts, subscriptions and changes of nodes

These checks came later, again from the documents alone. Each has a written history that breaks it
in the checker's tests; no bug was planted in the engine for them. These runs came before those of release 0.1.0:

| commit | cluster | faults | events a second | answers | time limits |
| --- | --- | --- | --- | --- | --- |
| 66a1fa1 | 3 nodes, old checks only, on shared CPUs at a load of 465 | 20 | 10,000 | Right. | Freshness missed between faults. |
| c11ff42 | 3 nodes on 6 cores, two runs | 12 changes of nodes | 10,000 | Right. | Kept. |
| c11ff42 | 3 nodes on 8 cores | 32 | 50,000 | **One subscription began an epoch too early.** | Kept. |
| c11ff42 | 6 nodes in groups on 8 cores, TLS | 35 | 20,000 | **Two did.** | Kept, but for two false alarms below. |
| c11ff42 | 5 machines, TLS | 11 | 50,000 | Right. | Four gateways confirmed no write within 30 s; see below. |
| db25b56 | 4 nodes of 300 MB on 6 cores, 300,000 keys | 6 | 15,000 | Right. | **Missed.** After `kill-all` the tables were fresh only 63 s after the restart, and two subscriptions trailed by over 2 s. |
| fc58883 | 4 nodes in groups on 6 cores, TLS | 12 | 10,000 | Right. | Kept. |
| 46f3b43 | 5 nodes in groups on 8 cores, TLS | 34 | 30,000 | Right. | Kept. |

- A subscription that resumed from a pin could share a confirmation that was already under way, and so
  start before an epoch that another gateway had served 2 to 12 ms earlier. Its rows were right for
  its epoch. 09c6b29 fixes it.
- In the run with small nodes, a backlog of 17 s drained at about 1.4 times the live rate while views were
  built from Kafka's history. Since 55ce8f3, builds wait while live events gain ground. The same
  command on 39c005e, on another machine, was healthy 30 s after `kill-all`, but missed freshness between faults.

### Why five machines missed their limits on 39c005e

The same faults on other machines had kept freshness on c11ff42, with 312,000 requests against 183,000.
To tell the build from the machines, both builds then ran on the later machines for 110 s, once each, with no faults:

| build | epochs | requests | missed |
| --- | --- | --- | --- |
| c11ff42 | 802 | 42,648 | Freshness 99 times, late subscriptions 3 times |
| 39c005e | 780 | 33,032 | Late subscriptions 9 times |

So the older build does not keep its limits there either. One machine was much busier than the others and lost about 4% of
its time to its host. The newer build answered 23% fewer requests; one pair of runs cannot say whether that is its fault.
The older one also began two more subscriptions too early, one of them without four confirmed writes. No run since the fix has shown that.

On separate machines the faults followed a fixed schedule, and two came before the cluster was healthy. The
limit of 60 s then fails although it could not be tested. Such a schedule should wait for health, as `check local` does.

## The runs of release 0.1.0

The fault checker ran on commit 39c005e, on AMD EPYC virtual machines. **No answer was wrong. Two of the four runs
missed time limits.** Each ran once. On one machine, the nodes share its cores with Kafka and the clients.

| Cluster | Events a second | Faults | Events | Requests | Checks | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 3 nodes on 8 cores | 50,000 | 32 | 37.4 million | 374,047 | 3.0 million | Every promise kept |
| 6 nodes in groups on 8 cores, TLS | 20,000 | 35 | 17.4 million | 461,683 | 3.6 million | Every promise kept |
| 5 machines with 2 cores, TLS | 50,000 | 11 | 35.5 million | 183,083 | 1.4 million | **Time limits missed** |
| 4 nodes of 300 MB on 6 cores | 15,000 | 8 | 3.9 million | 48,367 | 0.3 million | **Time limits missed** |

    check local --seed 7201 --nodes 3 --rate 50000 --keys 50000 --writers 4 --memory 4g --faults 30
    check local --seed 7202 --nodes 6 --grouped-from 4 --rate 20000 --memory 2g --faults 30
    check record --seconds 660 --rate 50000 --keys 50000 --writers 3
    check local --seed 7004 --nodes 4 --rate 15000 --keys 300000 --memory 300m --faults 8 \
      --kinds kill,kill-all,old-disk,damage-file,wipe-disk,replace-in-trouble,two-at-once,kill-for-long

The first two runs had each of the [30 kinds](../docs/internals/testing.md) once, with a `restart` for each node. Their slowest return to
health took 31 s, after `kill-all`. The five machines had two power cuts of one and two of all, two partitions and
a one-way one, packet loss, a slow disk, a full disk, and a coordinator's machine destroyed and replaced by an empty one.

| Run | What was missed |
| --- | --- |
| 5 machines | Freshness: 76 of 17,084 reads between faults trailed by up to 2.9 s, and `max_staleness` refused 16. Both spells were beside a rebalancing; in the second, the leader found a worker too slow. One subscription's first commit took 3.4 s. |
| 5 machines | Recovery: 47 s after the second power cut of all, one node was not yet `up`. The next two faults followed a fixed schedule, so the cluster was healthy only after 147 s. Every gateway answered freshly and confirmed a write within 30 s of each fault. |
| 300 MB nodes | Freshness: 165 of 1,368 reads between faults trailed by up to 3.9 s, and `max_staleness` refused 26. One subscription trailed queries by 2 s. The cause is not established. |

## After moves at a barrier and short epochs

**No answer was wrong and no confirmed write was lost in any run.** One open transaction lost its epoch, which fd47340c fixes by
reasoning and a simulation test: 24 more such faults on the unfixed build did not repeat it. Most runs missed time limits while the JVMs were cold.
Each ran once, on AMD EPYC virtual machines. On one machine, the nodes share its cores with Kafka and the clients, and a test suite ran on other cores.

| Commit | Cluster | Events a second | Faults | Events | Requests | Checks | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5aa36a7b | 3 nodes on 8 cores | 50,000 | 32 | 54.1 million | 639,886 | 8.3 million | **Time limits missed** |
| 5aa36a7b | 5 nodes on 8 cores | 20,000 | 34 | 18.0 million | 693,365 | 7.0 million | **Time limits missed** |
| 565a4c9b | 5 machines with 4 cores, TLS | 50,000 | 9 | 32.3 million | 494,775 | 6.3 million | **Time limits missed** |
| 0da04814 | 5 nodes on 8 cores | 20,000 | 9 | 3.8 million | 123,479 | 1.2 million | **Time limits missed** |
| 0da04814 | 3 nodes on 8 cores, with lulls | 5,000 | 12 | 0.8 million | 54,789 | 0.4 million | **A transaction lost its epoch** |
| 0da04814 | 6 nodes in groups on 8 cores | 5,000 | 8 | 0.6 million | 116,718 | 1.0 million | **Time limits missed** |
| 0da04814 | 5 nodes on 8 cores, one `kill-all` | 20,000 | 1 | 1.1 million | 35,349 | 0.3 million | **Time limits missed** |
| d2c1bdf (control) | The same | 20,000 | 1 | 1.3 million | 10,659 | 0.07 million | **Time limits missed** |
| 0da04814 | 3 nodes on 8 cores, only `deafen` | 5,000 | 24 | 1.3 million | 177,939 | 1.2 million | Every promise kept |
| fd47340c | 3 nodes on 8 cores, mostly `deafen` | 5,000 | 22 | 1.1 million | 137,466 | 1.0 million | Every promise kept |
| fd47340c | 3 nodes on 8 cores | 20,000 | 10 | 3.2 million | 75,143 | 0.6 million | Every promise kept |
| fd47340c | 4 nodes on 8 cores | 5,000 | 4 | 0.4 million | 57,825 | 0.4 million | **Time limits missed** |

    check local --seed 8101 --nodes 3 --rate 50000 --keys 50000 --writers 4 --memory 4g --faults 30
    check local --seed 8102 --nodes 5 --rate 20000 --memory 2g --faults 30
    check record --seconds 600 --rate 50000 --keys 50000 --writers 3
    check local --seed 8103 --nodes 5 --rate 20000 --keys 10000 --memory 2g --faults 9 \
      --kinds kill-all,kill-leader,pause,isolate-leader,old-disk,wipe-disk,two-at-once,deafen,drain
    check local --seed 8104 --nodes 3 --rate 5000 --keys 2000 --writers 1 --memory 2g --lulls --faults 12 \
      --kinds kill,kill-leader,kill-all,pause,pause-leader,isolate-leader,mute,deafen,clock,restart-broker,old-disk,flap
    check local --seed 8106 --nodes 6 --grouped-from 4 --rate 5000 --keys 2000 --writers 1 --memory 2g --faults 8 \
      --kinds kill,kill-leader,pause,isolate-leader,mute,deafen,cut-link,join
    check local --seed 8105 --nodes 5 --rate 20000 --keys 10000 --memory 2g --faults 1 --kinds kill-all    # also the control
    check local --seed 8107 --nodes 3 --rate 5000 --keys 2000 --writers 1 --memory 2g --faults 24 --kinds deafen
    check local --seed 8108 --nodes 3 --rate 5000 --keys 2000 --writers 1 --memory 2g --faults 22 \
      --kinds deafen,deafen,deafen,deafen,deafen,deafen,deafen,deafen,mute,isolate-leader,kill-leader
    check local --seed 8109 --nodes 3 --rate 20000 --keys 2000 --memory 2g --faults 10 \
      --kinds deafen,kill-leader,kill-all,pause,isolate,cut-link,wipe-disk,damage-file,two-at-once,forgetful-majority
    check local --seed 8110 --nodes 4 --rate 5000 --keys 2000 --writers 1 --memory 2g --faults 4 --kinds drain,old-disk,pause-leader,flap

The first two runs had each of the 30 kinds once, with a `restart` for each node. The five machines had two power cuts of one and two of all,
a partition, a one-way partition, one node cut off from Kafka and the clients, a slow disk, and packet loss.

| Run | What was missed |
| --- | --- |
| 8101 | Recovery: after `kill-all`, commits resumed 20 s after the restart and answers were fresh after just over 30 s. Planned changes: 5 reads trailed by just over 2 s. |
| 8102 | Recovery: after `kill-all`, commits resumed 25 s after the restart and answers were fresh after 63 s. Freshness: up to 9.6 s in the load's first 24 s, and for 3 s after `kill-all` counted as over. Planned changes: the first overlapped that cold start and later trailed by 3.4 s; a `replace` trailed by 2.5 s. |
| 5 machines | Freshness: 131 of 59,943 reads trailed by up to 2.7 s, and `max_staleness` refused 12, in the 2 s after the cluster first called itself healthy after the second power cut of all. Commits resumed within 12 s of each restart. |
| 8103, 8106 | Freshness: up to 13.7 s and 8.0 s in the load's first 25 s, and `max_staleness` refused 19 and 21 reads. The first fault fell into that time. |
| 8104 | Pins: a transaction that began on a deaf gateway got a late confirmation of an epoch 2.1 s old, and its second statement failed with `72000`. |
| 8105 | The cold start trailed by up to 9.1 s (control: 6.1 s). After `kill-all`, commits resumed after 12.7 s (9.7 s), and not every gateway was fresh within 30 s in either. The control answered a third as many requests. |
| 8110 | Freshness: 80 of 3,671 reads trailed by over 2 s, and `max_staleness` refused 9. They began in the cold start, before the first fault. |

A trial of the new clients on three shared cores (seed 8000, 3 faults, 16,792 requests) had right answers and missed the recovery limit.

## Large writes, DDL in transactions and rights

The option `--changes` added these clients, again from the documents. As with replacements, every row names its version, and the
version fixes the rest of the row. Each write sets the whole table, so one of unknown outcome can land late without making the
right answer ambiguous. It is an option so that the suite's own run keeps its load and its time.

These runs came before the ones in [Testing](../docs/internals/testing.md). Each ran once. On one machine, three nodes shared 6 cores with Kafka and the
clients, and builds ran beside them.

| Seed | Commit | Events a second | Faults | Events | Requests | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 9002 | acf44c61 | 3,000 | 10 | 0.5 million | 120,813 | **228 wrong answers from new views** |
| 9003 | acf44c61 with the fix of 5f3302c5 | 5,000 | 26 | 3.4 million | 359,500 | **Commits stopped for good.** Tables also trailed by up to 2.5 s after two faults and during a `drain`. |
| 9004 | 3880ef9a | 3,000 | 16 | 0.7 million | 123,697 | Every promise kept |
| 9005 | 19fc33c1 | 3,000 | 12 | 1.1 million | 205,829 | **One wrong error code**, and one false alarm |
| 9006 | 19fc33c1, nodes of 512 MB | 250,000 | 5 | 33.4 million | 64,769 | Every promise kept |
| 4 machines | 19fc33c1 | 10,000 | 3 | 4.3 million | 302,653 | 135 of 45,294 reads trailed by up to 2.5 s after power cuts, and `max_staleness` refused 18. |

    check local --changes --writers 1 --seed 9002 --rate 3000 --keys 2000 --memory 2g --faults 10 \
      --kinds kill,kill-leader,pause,isolate-leader,kill-all,wipe-disk,old-disk,two-at-once,deafen,flap
    check local --changes --writers 1 --seed 9003 --rate 5000 --keys 2000 --memory 2g --faults 24
    check local --changes --writers 1 --seed 9004 --rate 3000 --keys 2000 --memory 2g --faults 16 \
      --kinds kill,kill-leader,pause,pause-leader,isolate-leader,mute,deafen,flap,two-at-once,kill-all
    check local --changes --writers 1 --seed 9005 --rate 3000 --keys 2000 --memory 1g --faults 12 \
      --kinds replace,replace-dead,set-coordinators,set-coordinators-in-trouble,join-in-trouble,drain-in-trouble,old-disk,damage-file,forgetful-majority,clock,kill-for-long,join
    check local --changes --writers 1 --seed 9006 --rate 250000 --keys 5000 --memory 512m --faults 5 \
      --kinds kill,kill-leader,pause,isolate-leader,wipe-disk
    check record --changes --writers 1 --seconds 400 --rate 10000 --keys 5000

A first trial on two cores (seed 9001) needed 41 and 54 s to recover from its two faults, and was stopped unchecked.

- **A transaction's commit published another session's view before it had its history.** Two new views lacked 18% and over 80% of their
  events for good, and their `CREATE` never returned. No fault was needed. The commit runs its statements again from the transaction's first
  id, and after a statement that added nothing, it took the build with the next id for its own. The simulation missed it because its
  transactions always end with a `CREATE`. 5f3302c5 fixes it, with a case in `FirstViewTest`.
- **A planned `replace_node` left the coordinators unable to commit**, for the 146 s until the run ended. MicroRaft keeps a tenth of its
  snapshot interval in entries behind each snapshot. If it has loaded a snapshot within that tenth, it counts entries that it never had.
  Here the new coordinators began at entry 10,749, and the next snapshot came at 10,752. The leader then failed on the follower that was
  three entries behind, before it had sent the others their heartbeats. The consensus tests use an interval of 16, of which a tenth is one
  entry, so they could not meet it. 3880ef9a cuts the log again after such a snapshot, through one private method, since no public one can.
- **A transaction with DDL failed with `40001` although it met no conflict.** The leader had given it up while its gateway was cut off.
  Since 6d430aec the code is `57P03`. No test asserts that, and the repeat of seed 9005 gave up no transaction.
- The false alarm was a documented `57P03`, in a transaction that began while a large swap held its second table. a341f000 allows that, and only
  while such a swap may be under way.

During seed 9002, six backups were taken by hand, at pinned epochs. One failed because its gateway was killed. The other five, of which two ran
while a node was down, were restored into clusters of one node. All 18 tables of each had the checksum that the pin had shown.

## The runs on a341f000

No answer was wrong and no confirmed write was lost, but every run missed a time limit. Each ran once with `--changes`, on AMD EPYC virtual machines.

| Run | Cluster | Events a second | Faults | Events | Requests | Checks |
| --- | --- | --- | --- | --- | --- | --- |
| Failures | 3 nodes on 8 cores | 20,000 | 20 | 8.4 million | 211,107 | 1.9 million |
| Changes of nodes | 3 nodes on 8 cores | 5,000 | 12 | 2.0 million | 224,643 | 1.8 million |
| High rate | 3 nodes of 1 GB on 8 cores | 500,000 | 6 | 68.3 million | 62,807 | 0.5 million |
| Lulls | 5 nodes in groups on 8 cores | 3,000 | 10 | 0.5 million | 71,580 | 0.6 million |
| Mixed failures | 3 nodes on 8 cores | 3,000 | 10 | 0.6 million | 88,326 | 0.7 million |
| Mixed changes | 3 nodes of 1 GB on 8 cores | 3,000 | 12 | 1.4 million | 218,396 | 1.7 million |
| Separate machines | 4 machines with 2 cores, TLS | 10,000 | 8 | 5.2 million | 264,600 | 2.4 million |
| Overload | 3 nodes of 1 GB on 2 cores | 300,000 | 1 | 25.5 million | 26,346 | 0.2 million |

Each of the [30 kinds of fault](../docs/internals/testing.md) occurred at least once:

| Faults | Count |
| --- | --- |
| SIGKILL of one node or of all | 15 |
| SIGSTOP | 5 |
| Links that are cut, one-way, flapping or slow | 13 |
| Wiped, old or damaged disks | 10 |
| Clock jumps | 3 |
| SIGKILL of Kafka | 1 |
| `two-at-once` and `forgetful-majority` | 5 |
| Planned restarts and changes of nodes | 12 |
| Changes of nodes during a failure | 7 |
| On separate machines: power loss of one or of all | 3 |
| On separate machines: partitions, one of them one-way | 3 |
| On separate machines: a slow disk, packet loss | 2 |

These are all the misses. A stale read is one that trailed by 2 s or more while the cluster counted as healthy.

| Run | What was missed |
| --- | --- |
| Failures | 3 s after the broker's restart, 9 reads were stale by up to 2.1 s, and `max_staleness` refused 3. |
| Changes of nodes | During a `drain`, 57 reads were stale by up to 2.4 s. |
| High rate | 10 s after the load began, 91 reads were stale by up to 3.1 s, and `max_staleness` refused 8. |
| Lulls | One gateway gave no fresh answer within 30 s of `kill-all`. A lull had begun before the tables were fresh, and the next fault killed that gateway during it. |
| Mixed failures | 10 s after the load began, 75 reads were stale by up to 3.1 s, and `max_staleness` refused 7. |
| Mixed changes | 10 s after the load began, 138 reads were stale by up to 3.6 s, and `max_staleness` refused 10. During a `replace` and a `set-coordinators`, 49 were stale by up to 2.4 s. |
| Separate machines | 1,490 of 33,414 reads were stale, by up to 6.7 s just after a node's return and by up to 2.9 s otherwise. The spells that were examined overlapped large writes and backfills, but the cause is not established. `max_staleness` refused 175 reads, and one subscription was silent for 3.3 s. |
| Overload | The load is meant to be more than the cluster can take. Tables trailed by up to 122 s and never caught up, so the run ended after its first fault and failed the checks of recovery. `max_staleness` refused reads, subscriptions fell silent 7 times, and large writes, backfills and DDL outlasted the clients' 60 s. So did eight calls that waited for a large write, five of them to `pin_epoch()`. |

After all nodes were killed or lost power, commits resumed within 16 s of the restart. The tables were fresh within 22 s of it on one
machine, and within 30 s on four.

The two mixed runs are the commands of seeds 9002 and 9005 above, run again after the fixes. These are
the others, in the table's order:

    check local --changes --seed 9101 --rate 20000 --keys 5000 --memory 4g --faults 20 \
      --kinds kill,kill-leader,kill-all,kill-for-long,pause,pause-leader,isolate,isolate-leader,mute,deafen,cut-link,flap,slow-network,wipe-disk,old-disk,damage-file,restart-broker,two-at-once,forgetful-majority
    check local --changes --writers 1 --seed 9102 --rate 5000 --keys 2000 --memory 2g --faults 10 \
      --kinds rolling-restart,join,drain,replace,replace-dead,set-coordinators,join-in-trouble,drain-in-trouble,replace-in-trouble,set-coordinators-in-trouble
    check local --changes --writers 1 --seed 9103 --rate 500000 --keys 5000 --memory 1g --faults 6 \
      --kinds kill,kill-leader,pause,isolate-leader,wipe-disk,kill-all
    check local --changes --writers 1 --seed 9104 --nodes 5 --grouped-from 4 --lulls --rate 3000 --keys 2000 --memory 2g --faults 10 \
      --kinds clock,clock,kill,kill-leader,pause-leader,deafen,old-disk,two-at-once,cut-link,kill-all
    check record --changes --writers 1 --seconds 480 --rate 10000 --keys 5000
    check local --changes --writers 1 --seed 9105 --rate 300000 --keys 2000 --memory 1g --faults 3 --kinds kill-leader,pause,isolate-leader

The four machines had `--memory 4g` and 32 shards. Kafka and the clients had a machine each. The same machines had kept freshness for five minutes
without faults on 19fc33c1. Backfills read more history as a run goes on, so the two runs cannot tell that from a lasting effect of the faults.

With `--lulls`, the check of recovery can fail although a gateway was fresh, because no client asks during a lull and the next fault does not
wait for one to. Seed 9104 may be such a case: the cluster called itself healthy 17 s after the restart. It is counted as a miss.

The last long run of the simulation was on 9246a55, before it had faults of membership. Seeds 0 to 10,009 all passed, with 153,255
faults, 3.6 million epochs read in full and 1.3 million confirmed inserts.

## The runs on 2d39999b

[Testing](runs/promises-of-0.5.0.md) has their results. The two mixed runs are again the commands of seeds 9002 and 9005. The others are:

    check local --kinds kill-leader,isolate-leader,pause,old-disk,kill-all --faults 5 --seed 1 --rate 4000 --keys 2000

That one first ran as `FaultsUnderLoadTest`, on cores that the simulation kept full, and failed. The three runs on cores of their own were made to learn whether load was the cause.

On 86ffcd39, `ClusterSimulationTest` passed with `-DfirstSeed=20000 -Dseeds=1000`: 1,625 runs with 29,814 faults.

## Views that fall behind or close, and a restore

The hard part was a view that falls behind on any machine, without making the others stale.

| The view's work | Result on three CPUs |
| --- | --- |
| A join with `md5` for each pair | Epochs took half a second, and the critical view trailed by over 2 s for 3 s. A join's burst is limited in bytes, and the manual allows that until a costly view is noticed. |
| A fixed number of cheap pairs | Cold nodes needed 47 s for three writes, and warm ones 0.4 s for one, which is too short to be left behind for. |
| Cheap pairs, doubled until the view is left behind for 2 s | Chosen. Once the nodes were warm, eleven such spells and nine faults broke nothing. |

Cold nodes on three CPUs miss the limit of freshness in the first 20 s, also without these options. A restored cluster reads on at once, so its views are compared with its own offsets, and its tables with
the original's answers around the restored epoch. `PrioritiesTest`, `ClosedRowsTest` and `RestoresTest` break the new rules in made-up histories.
A build that granted pins beside a view that was behind, counted late events and restored no offsets broke the three matching checks on real processes.

## Wrong guesses

- That `max_staleness` covers any query. It does not apply to one that reads only system tables, so
  the first version of that check reported answers that were allowed. The query now also reads a view.
- That JVMs without the optimizing compiler would recover sooner on few cores. They did not keep up
  with the load at all, though a change of the engine's balancing came at the same time.
- That one view is enough for that query. The limit covers only the sources of the views that are read,
  so the new upsert source raised two false alarms. The query now reads a view of each source.
- That a client notices a power cut. Writers waited 60 s on connections that nobody had closed,
  which looked like gateways that took no writes. They now use TCP keepalive; the limit stayed.
- That a stall belongs to the fault before it. It then counted the next fault's too.
- That the half-built view came from the faults or from `ADD COLUMN`, which were both near it. The epoch at which it appeared was that of a swap's commit.
