# Backlogs and false failures at 1,000 workers

**Problem.** [A thousand workers](a-thousand-workers.md) took in a third of the full load. Their readers connected to nearly every worker, and
320 s had 29 new generations and 12 changes of leader, nearly all without a fault.

**Today.** The causes below were found in that run's logs and in the code, and removed. **The run has not been repeated, so no gain in
events a second is known.** The goal of 8 cores for 200 nodes is still missed.

## A backlog's rows

A worker sent 256 KiB of a stage through its relay, and the rest straight to the receivers, with a notice through the relays for each.

| Option | Why not, or why |
| --- | --- |
| All rows through one relay for each group | It would hold the rows of 32 workers in a small worker's heap. |
| Several relays always, as in 0.3.0 | Every stage pays for their barriers, even with few rows. |
| The leader sets the number of relays by the last epoch | A burst comes three epochs before the answer to it. |
| Notices, and one further hop in the receiver's group | Either 38,000 connections, or up to 170 senders for one worker. |
| **A second round, through more relays** | It reuses the first round's code, and needs no notices. A stage that overflows takes six hops instead of three. |

The first round's barriers say whether any sender has overflowed. Its 8 MiB are now shared among those of a group that can send, which in stage 0 are the readers.

`ExchangeTest` has 192 of 1,000 workers send 1.6 MB each, evenly to all. The first column follows from the old rule, and the second is counted.

| | Straight to the receivers | A second round |
| --- | --- | --- |
| Most peers of a worker | Over 830 | 63 |
| Pairs of workers that talk | About 150,000 | About 11,800 |
| Messages | About 164,000 | 16,048 |
| Most bytes that a worker sends | About 3 MB | 3.4 MB |
| Messages, with 0.6 MB from each reader | About 111,000 | 3,024, in one round |

With the first round cut to 150 bytes, 24 real nodes gave right answers in one generation, and so did eight runs of the simulation with groups.
At 20,000 events a second on four CPUs, their freshness p99 was 604 ms instead of 324, in one run each.

Every worker works its routes out again whenever a weight changes. By shards and names, our first version took 30% of the workers' time at the start of the
simulation of 1,000. It now goes by the members' positions, and takes under 6% during that simulation's faults.

## Failures that were none

| Cause | Change | Shown by |
| --- | --- | --- |
| A worker that lacked the leader's message for 1.2 s was left out, but with groups the first repeat could take longer. So one slow relay cost its whole group. The timing fits the 213 workers that one verdict named. | It has four repeats' time, which is 3 s. Only a first placement is repeated more slowly. | One lost message cost a further generation in three cases of three, and now in none. |
| A role's tasks wait in a queue of their own, but the question "are you busy?" went into Netty's. So a loop with seconds of short tasks ahead of its heartbeat was not busy. | The question waits where the messages do. | `ReadingLoopTest` |
| A leader was replaced after 0.4 s of silence at any size. Its successor rolls back, connects to all workers, and forgets whom not to trust. | With groups it has 1.6 s, unless its port is closed. | A pause of 1 s moved the lead, and no longer does. |
| After a second without a message through their relay, all workers reported directly to each coordinator. So slow commits brought the most reports. | The leader repeats its last notice after 0.6 s. | No direct report in 10 s of rare commits. |
| One unanswered attempt to connect dropped all waiting messages. The run logged over 5,000 for rows and deltas. | They outlast one such attempt. | `NettyNetworkTest` |

## No lag after a rollback

Only sources that had advanced counted. A generation's first epochs are cut at the last proof of freshness, which lies far behind the readers in a
backlog, so they read nothing. A source that such a horizon holds back now counts too. `max_staleness` goes by the proof itself, and was never fooled.

## A window that never grew

Twenty busy workers with groups took in 16,000 events a second of a backlog, a third of their budget. `SourceAlignment` lets an epoch read one window past the oldest
unread event, and doubled that window only if two epochs in a row had each reached their horizon by the next plan. Through relays, the reports can take longer than an epoch.
The window then stayed at 1 s, and moved once for each round of reports. If such a round takes over a second, no amount of CPU time keeps up.
That fits the third of the load that 1,000 workers took in, but that run did not record its horizons.

With groups, a cut is now judged when it is reached, or after three epochs. And readers that seem under 1.75 s behind get no horizon, since their reports alone can be that old.
Clusters without groups plan as before. In a simulation, 16 workers got 20 events a second and a backlog of 60 s. A client looked, and waited a second before each further look.

| Delay of messages to the coordinators | Before | Now |
| --- | --- | --- |
| None | Caught up at the 10th look | At the 6th |
| 300 ms | Still 39 s behind at the 40th | Caught up at the 10th |
| 600 ms | Still 48 s behind at the 40th | Caught up at the 11th |

A least window of 3 s saved up to three more looks. We left it out, because sources are promised to stay within a second of each other.

## 200 nodes

These changes gain nothing measurable in the steady state of [200 nodes](many-nodes-on-few-cores.md#200-nodes) on 32 quiet cores. We ran 29d6f2a0 and today's code in turn, for 12 s after 30 s of warm-up.
The host disturbed the first pair, which our time limit ended before its check. In the other two, every answer was right, in one generation.

| | 29d6f2a0 | Now | Goal |
| --- | --- | --- | --- |
| Cores | 15.5, 15.0 | **15.5, 14.6** | 8 |
| Freshness p99, ms | 1,194, 761 | 837, 700 | 1,000 |
| Query p99, ms | 46, 36 | **42, 39** | 20 |
| Fresh after, s | 17, 15 | 19, 7 | |
| Most sockets of a worker, sampled | 209, 128 | 145, 153 | |

## What failed, and wrong guesses

- **We expected the leader's loop to be too slow.** In the simulation of 1,000 workers and 4,096 shards it takes 0.13 to 0.2 cores, and under 0.5 in a recovery.
  Its longest step then is 0.25 s, and 0.6 s to form the cluster.
- A third of the coordinators' time during DDL went into asking whether enough workers had noted a commit. Resuming at the last shard that lacked notes gained nothing,
  and neither did looking each worker up once. Both are gone again.
- A small worker's control loop took 0.02 cores, with 105 wake-ups a second, on 21 workers. Its profile is flat: reading sockets 26%, sending 17%, reports 12%.
  We found nothing that would halve it.

## What may come next

`EpochSizer` cuts the budget whenever an epoch takes over about 1 s to seal, also if one starved machine is the reason. In the run it fell as far as 2,051 events
for each reader, where epochs of 1 s need 13,000. If the slowest of 1,000 alone takes that long, the rate will collapse again.
