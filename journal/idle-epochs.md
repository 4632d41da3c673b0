# What an epoch costs when little changes

**Problem.** Three idle nodes with 200 views used 0.98 cores and wrote 40 GB a day, and each new view added to the cost of every epoch. That
also stood in the way of [shorter epochs](epoch-length.md).

**Today.** A stage runs only the operators that have work, and all unchanged replicas share one frame of the write-ahead log. After a quiet
second the cluster rests. Epochs then last up to 5 s, and an event, a write or a query ends the open one at once.

## How we knew

Each thread's CPU time and wake-ups came from `/proc/PID/task/*/schedstat`, and the bytes from `write_bytes` in `/proc/PID/io`,
over 10 to 20 s. The views were aggregates, joins and top-10 lists over a table and a finished generator. Each row is one run, on
three or eleven CPUs of a virtual machine that was **heavily overloaded by other work**. There a wake-up cost 50 to 200 µs.

| three nodes, as root | cores | of that, compilers | wake-ups a second | GB a day |
| --- | --- | --- | --- | --- |
| Release 0.1.0, 200 views | 0.98 | 0.06 | 4,493 | 40 |
| Resting, 36 views, but a 4 ms poll, Raft's 50 ms heartbeat and a storage report every 2 s | 0.35 | 0.03 | 1,792 | 0.71 |
| With those three slowed, 200 views | 0.21 | 0.05 | 895 | 0.54 |
| The same, 1,000 views, in a window that held a storage report | 0.23 | 0.03 | 834 | 0.74 |
| Also a slower tick on workers, 200 views, under ZGC, on a second machine whose host was overloaded, from 15 s after the last view | 0.14 | 0.02 | 1,069 | 1.51 |
| The same changes on the first machine, 200 views, under G1, for 30 s from 50 s after the last view | 0.116 | 0.029 | 587 | 1.06 |
| 200 views of one table, under ZGC, on two overloaded CPUs, for 40 s from 45 s after the last view | 0.126 | 0.024 | 967 | 0.92 |

**The goal of 0.1 cores is missed** in these runs, though the one under G1 meets it without the compilers. So is that of 1 GB in two of the last three, whose extra writes were not traced. No run had a quiet machine.
The coordinators' loop, the control network and workers' heartbeats took 0.05 to 0.06 cores in those three, and ZGC's director 0.01. The next step is one
heartbeat for each pair of nodes, in place of four kinds.

Half of the release's cost was in the lanes: every task of every view was looked at in every shard, and every replica walked all its tables
three times an epoch. What was left was heartbeats, and 0.02 cores for managing Linux's idle scheduling class. That ran only with privilege,
and has been [removed](tail-latency.md#without-privilege).

## Options

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How to write less than 1 GB a day? | Fewer epochs. One syncs six files, each by at least a page, so even 1 s would write 2 GB. | Not syncing empty epochs: recovery would have to trust a replica whose disk lacks the last commit, for a saving of only half. Epochs that the coordinators commit alone: workers' and users' epoch numbers would part, in pins, floors and subscriptions. |
| How does a query get a recent `now()` and pass `max_staleness`? | It asks for an epoch, and waits for it if the newest is over 300 ms old. | A notice that the sources are still empty: it mends staleness but not `now()` or time filters. Staying awake after a query: a probe every few seconds would end all rest. |
| How does a stage know of a join's backlog without asking the store? | It remembers each shard's last run, and looks at every task unless that was the epoch before. So a new leader, catalog or generation needs no code of its own. | A stored list of tasks with work: a new format. |
| How are unchanged replicas logged? | One frame, which the reader turns back into a record for each replica. Restart and export did not change. | No record, and a range of epochs as a delta's predecessor: pins inside the range would need another way to be found. |
| How are a shard's sizes kept? | The walk over its tables is spaced by the rows that changed. | Running totals: eviction, pins and repacking all change them, and one missed place drifts for ever. |

The price is that a lone query on a resting cluster waits for one commit, and that a failure at rest is noticed about 0.3 s later. The first
query after 80 s of rest took 46 ms, and passed a `max_staleness` of 500 ms.

## Wrong guesses

- **Empty records that are cheap to write are cheap.** At two bytes each, a log of the usual size would hold tens of millions, and a
  restart replays them all. The compactor counts each as 16 bytes.
- **A resting leader need not look at its sources.** The first epoch after a rest could then prove only that it was as fresh as the
  last, 5 s ago, and would have looked like a deep backlog. The leader samples the logs' ends all through a rest.
- **The work in an epoch is the idle cost.** Once that was gone, two thirds of the rest was threads going to sleep and waking.

## The thousandth view

On the same overloaded machine, with a profiler attached for most of them, views 993 to 1,000 took 0.9 to 1.4 s each, and views 197 to 200 took
0.5 to 0.9 s. A third of the CPU was the collector, in nodes of 3 GB, and 5% was compiling the whole catalog again on each worker. Most of the time is
the eight or so epochs of a build, so a view of users' tables now loads in one, and other loads grow fourfold while they are quick.
After the first of those changes, on the second machine, eight views at about the 870th took 0.6 to 1.5 s, and five of them under a second.

A later profile showed two costs that grew with the catalog, each paid twice for a view: workers compiled all views, and a new plan's first epoch asked every
task in every shard for unfinished work. A plan now takes over the graphs of views that are equal in the plan before, with equal inputs. It asks only the
other tasks, unless the last epoch left work in that shard. The whole catalog is still sent to each node.

| three nodes of 3 GB, 256 shards, profiled, on a busy machine | the first 12 views, s | views 1,001 to 1,036, s |
| --- | --- | --- |
| before, on 3 CPUs that were shared for the first 16 of those | 0.29 to 1.44 | 0.57 to 1.90 |
| after, on 12 CPUs | 0.13 to 0.40 | 0.21 to 0.40 |

The rows had different CPUs, so compare only within a row. The views were sums over a table and over a source, joins of those, and top tens.
