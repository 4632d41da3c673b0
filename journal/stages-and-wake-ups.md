# Stages, hops and wake-ups

**Problem.** More nodes made a cluster worse. Two hundred small nodes took about 24 cores for 500,000 events a second. Every stage was
a barrier among all workers, each commit made a new file on each of them, and each message woke two threads.

**Today.** A stage involves only the workers that its plan can reach, and is skipped if all have declared it empty. With groups, it
takes three messages for each worker. A commit's note is appended, and a role's loop reads its own sockets. That took about 30% off
a nearly idle small worker in one pair of runs. **The goals of 8 cores for 200 nodes, of 1 core for three nodes at 100,000 events a
second, and of fresh tables on 16 nodes with 16 cores were not reached.**

## Where the time went

These are shares of samples on seven of 21 small workers, at 2,400 events a second each (ae66386f).

| Threads | Share |
| --- | --- |
| The lane: stages 20%, polls 10%, deltas 6% | 41% |
| The control loop, and the network's threads for it | 28% |
| Point reads | 12% |
| The compiler | 8% |
| Checkpoints and the log | 6% |
| Commit notes | 3% |

Beneath that the profile is flat. A thread takes 80 to 250 µs each time that it gets a CPU, whatever it does. We take that for cold
caches, but had no hardware counters. An epoch needs about eight wake-ups of a worker at the least: the barrier, its rows, two
leaders' deltas, two fsyncs, the commit and a heartbeat. At the 45 µs of a bare wake-up that is 0.4 ms. An epoch took about 20 ms.

## The changes

| Change | What it gained by itself |
| --- | --- |
| A stage's reach follows from its inputs' distributions. Stages in which a worker has no part run in the same pass as one in which it has. | Counted: the main job on 16 workers sends 285 barriers an epoch instead of 960, and 270 with the next change. |
| Barriers name the stages that have rows or unfinished tasks. A stage is skipped once every worker has heard, if only through others, from all. | Counted: an empty stage takes no message. Timers make their stage busy in every epoch. |
| One relay in each group, three hops, and no barrier collectors | Counted: 3 messages for each of 196 workers and stage, instead of about 20, and three hops in a row instead of four. |
| The commit's note is appended, with one fsync | Its thread took 0.021 cores on 21 workers, instead of 0.074. |
| Roles read their own sockets, a message is encoded once, a seal alone is reported only to the leader, and a relay passes reports on when its group is complete | Not measured apart. Together with the new routes, the control loops and their network threads took 0.48 cores instead of 0.69. |
| A steady source is polled by its rate | Polls fell from 9.7% to 5.7% of a small worker's samples. Kafka's reader is not polled, and gains nothing. |
| With groups, an epoch lasts twice as long as a commit, up to 500 ms | Not measured apart. It trades freshness for fewer epochs. |
| Huge pages for small workers | 13% of their CPU time, by medians of five or six workers of each kind in one cluster. It probably explains the 28 MiB more for each. |
| Shared code for method handles on small workers | 7% in that cluster, and a quarter of the control loop's time. |

A single relay would carry a whole group's rows. So beyond 8 MiB for the group, the largest parts go straight to their receivers, and
only a notice goes through the relays. Only `ExchangeTest` is known to have taken that path.

## Runs

One run each, of 24 nodes on four CPUs of a very busy machine (load 100 to 200), at 20,000 events and 400 queries a second:

| | ae66386f | 2a31b6d5 |
| --- | --- | --- |
| Cores of the 21 workers | 2.09 | 1.45 |
| Times a second that their threads got a CPU | 13,900 | 8,000 |
| TCP segments with data in 9 s, with those of queries | 56,600 | 37,600 |
| Freshness p50 and p99, ms | 319, 797 | 422, **1,809** |
| Memory, GiB | 3.0 | 3.6 |

One run each on 32 quiet cores, with every answer right. That build had the reach, the relays, the appended note and the changes to
control messages. It did not yet skip stages, and lacked the last four changes.

| Run | Cores | Freshness p99 | Query p99 | Largest parts, in cores |
| --- | --- | --- | --- | --- |
| 200 nodes, 500,000 events a second | 22.9 | 1,490 ms | 79 ms | Lanes 9.2, workers' control loops 4.4, their point reads 3.9 |
| 16 nodes, 2.5 million | 15.3 | Never fresh | 73 ms | Queries 6.4, lanes 4.4, the compiler 1.2, control loops and exchange about 1 |
| 3 nodes, 100,000 | 2.4 | 149 ms | 2.2 ms | Lanes 0.9, queries 0.6, control loops 0.3 |

## What failed, and wrong guesses

- **We expected barriers to be most of the cost.** Without most of them, 200 nodes took nearly as many cores. On 16 nodes, reads that
  cross the network cost six times as much as all control work.
- Polling every reader by its rate starved those that deliver only part of what they have. A reader now says that it is steady.
- Control messages that carry differences were not built. All encoding and decoding on a worker's control loop was 4.5% of its time.
- Reporting only to the leader was not built. A new leader would take replicas whose reports it lacks for outdated.
- Compiling ten times sooner gained 8% in the cluster above, within the workers' spread. Its cost at a start was not measured.

## What would break at 10,000 workers

A relay would take 300 messages a stage, and its group's 8 MiB would leave each worker 80 KiB. Most rows of a backlog would then go
straight to their receivers, over a connection for each pair. Groups would need several relays.

## Afterwards

Two of these changes made [H42](bugs/H42-busy-is-not-dead.md), and the option for method handles is gone. [Many nodes on few cores](many-nodes-on-few-cores.md) goes on from here.
