# The fault checker

## The problem

The simulation runs each node on one thread, with a fake disk and network. It cannot see races
between threads, the gateway's protocol or real Kafka. The checker was written from the documents
alone, by a model that had not written or read the engine. The engine was opened only afterwards, to
plant bugs. [Testing](../docs/testing.md) lists the promises that it checks, and those it does not.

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
in the checker's tests; no bug was planted in the engine for them. Runs before the final ones in
[Testing](../docs/testing.md#results):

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
