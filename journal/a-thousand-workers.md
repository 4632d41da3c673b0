# A thousand workers on separate machines

**Question.** With their own caches, disks and links, do 1,000 workers hold 2.5 million events and 50,000 queries a second? If not, which of
[the five limits that we inferred from 200 nodes](many-nodes-on-few-cores.md#what-would-break-next-at-1000-workers) comes first?

The goals are a freshness p99 of 2 s and a point query p99 of 20 ms, with one machine slow, and commits that resume within 5 s when a machine is destroyed.

**Why one machine cannot tell.** Two hundred nodes already take 14 to 16 of its 32 cores for a fifth of the load. They share its caches and one disk, and have no network between them.

**The smallest cluster that can.** The goal names at least 100 machines, and ten small workers need two cores. That makes 200 cores, and about 32 more for the
coordinators, the gateways and the senders of queries.

**Answer. They do not hold it,** even with almost no queries. They took in 0.79 million events a second and were never fresh. Every checked answer was right.
The first limit that we met is none of the five: readers send past their relays, and connect to nearly every worker. The slowest of 1,000 comes next.
After several fixes, [a second run](#a-second-run) took in all the events.

## The run

This is one run of 06580bb5, on virtual AMD EPYC machines with TLS, whose network runs through tunnels on their own cores. Ten workers with `--memory 512m` ran on each of
100 machines with 2 cores, with 4,096 shards. Three machines with 8 cores each ran a coordinator and a gateway, and two more sent the queries.

    bin/tidemark bench failover --generator --gateways G1:5440,G2:5440,G3:5440 --rate 2500000 --seed SEED --start INSTANT --samples 0 \
        --queries 100 --connections 24 --warmup 30 --seconds 290

From second 50, both senders also ran it with `--beside --queries 25000 --connections 4000 --warmup 35 --seconds 50`. A workers' machine was destroyed at second 200.

We slowed no machine, because one already lost half of its CPU time to its host, and several others a quarter or more. A temporary patch printed the time of each step of an epoch,
about ten lines for each worker and epoch. The coordinators ran under the flight recorder until second 47. Neither cost was measured.

| | Result | Goal |
| --- | --- | --- |
| Events a second | **0.79 million**, and 0.63 million under all the queries | 2.5 million |
| Freshness | **Never fresh.** The lag grew to 225 s. | p99 of 2 s |
| 50,000 queries a second | About 48,000 were answered, and none failed. They took 105 ms on average inside the gateways. From when they were due, the p99 was **10.9 s**. | p99 of 20 ms |
| A destroyed machine | The next commit came after 4.4 s, but a client saw it only after **about 7 s**. There were 100 queries a second then. | 5 s |
| Checked | 35.0 million rows, 28 audits and 49,027 answers, of which 17,027 were sampled from the two senders | All right |

Stalls of 5 to 10 s were common without any fault, and the longest was 40 s. So the run does not show that the goal for a lost machine is met.

## An epoch's timeline

These are milliseconds from the leader's barrier until the median worker, and the last one, had finished a step. Each is the median over the epochs that committed, and includes waiting for
earlier epochs and being rolled back. The machines' clocks differ by up to about 40 ms.

| Step | No events, 23 epochs | Seconds 95 to 145, all queries, 17 epochs | Seconds 155 to 195, few queries, 31 epochs |
| --- | --- | --- | --- |
| The barrier has arrived | 11 / 65 | 69 / 549 | 28 / 317 |
| The sources' rows are sent | 16 / 96 | 90 / 1,139 | 39 / 602 |
| Stage 1 begins | 98 / 179 | 2,908 / 4,382 | 791 / 1,700 |
| Stage 1 ends | 106 / 233 | 3,092 / 5,954 | 863 / 1,921 |
| Shards are sealed | 109 / 294 | 3,102 / 9,274 | 872 / 2,845 |
| Replicas are on disk | 153 / 332 | 4,109 / 9,540 | 1,265 / 2,958 |
| The leader proposes the commit | 352 | 9,970 | 3,360 |

## Where the cores went

These are cores of the workers' 200, in the same three spans, by the kernel's count for each thread.

| Threads | No events | All queries | Few queries |
| --- | --- | --- | --- |
| Control loops | 4.7 | 22.3 | 24.5 |
| Point reads | 0 | 18.2 | 1.1 |
| Other network threads | 3.4 | 9.8 | 9.4 |
| Lanes | 1.4 | 4.6 | 10.0 |
| Checkpoints and the log | 0.5 | 3.1 | 5.1 |
| Compilers and collections | 0.5 | 3.9 | 5.8 |
| All the workers' threads | 11.1 | 63.4 | 57.8 |
| Taken by the hosts | 4.8 | 15.3 | 13.0 |
| Whole machines, with that, the kernel and the tunnels | 26.8 | 127.9 | 110.3 |

## The limits, in the order that we met them

1. **Readers connect to every worker.** With 32 groups, `Bypass` lets a worker send 256 KiB of a stage through its relay, and the rest goes straight to the receivers. That share assumes that all
   of a group's workers read, but only 192 of the 1,000 do. After 70 s, 184 workers had over 600 sockets, and up to 1,403, where the median had 231. In the first 35 s, 3,349 attempts to connect passed their limit of 900 ms.
   Eight seconds into the load the leader had left out 216 workers. A backlog makes epochs larger, so that more rows take this way.
   The counts are measured. That the bypass causes them is read from the code, and no run without it was made.
   [We had expected this](stages-and-wake-ups.md#what-would-break-at-10000-workers) only at 10,000 workers.
2. **The slowest of 1,000.** With few queries, stage 1 took the median worker 47 ms and the slowest 824 ms. A sync took 3 ms and 265 ms. The last to finish were often on the machine that its host starved,
   which still had work after five minutes. One worker on another machine was the last to seal in 25 of 31 epochs, and we did not find why. Even an epoch without events takes 352 ms.
   The median machine was about half idle, yet control loops waited over five times as long for a CPU as they ran, probably because all ten workers wake together.
3. **Failures that are none.** The 320 s had 29 new generations, of which the destroyed machine explains three. A coordinator took the lead 12 times, although the leader's loop used under half a core on average.
   The lead had also changed three times before the cluster's first event. We did not find whether long steps of that loop or the hosts delay the heartbeats.
4. **Reads.** A query cost the workers' read threads about 380 µs, for one key or several. So separate caches brought no visible gain over the 190 µs of a read on one machine. Those threads too waited five times as long as they ran.
   Even at 100 queries a second, the p99 over 5 s was mostly 40 to 110 ms.

Of the other inferred limits, the control loops did take more than twice the lanes' time. Parcels of one row were not measured apart. The cold start was slow but passed: the first commit came 47 s after the first worker started.
Defining the job took about 100 s on cold workers, and 30 s the second time.

**What to try next.** Share a relay's 8 MiB among the workers that read, and bound the peers of a bypass. Many processes on one machine can show that by their sockets, with a smaller share.
Then move leads and relays off a starved machine as a whole, find what delays the coordinators' heartbeats, and compare the batch class and its long slices with the default on two cores. Serving nodes were not tried.
[Backlogs and false failures](backlogs-and-false-failures.md) goes on from here.

## What else went wrong

- After a new generation began, `tidemark.decisions` often showed `lag_millis` 0 and `behind` 0, for up to about 12 s, while the tables were three minutes stale. Whatever yields to ingest may then not yield.
  The `staleness` in `tidemark.relations` erred the other way, with 223 s where a client measured 160 s.
- A first try on these machines ended while the job was being defined. Its events were already due, and `ALTER SOURCE … RESUME` gave up when no epoch committed for 20 s. We dropped the sources and began again, so the run above had warm workers.
- In that try the senders were refused too. The benchmark's own client uses TLS only if `PGSSLROOTCERT` is set, which a rehearsal on loopback does not show.
- An earlier set of machines was held for six minutes and measured nothing, because our build had not been copied to it.

## A second run

**Question.** Peers are now bounded, five causes of false failures are gone, and the sources' window grows although reports come late. Do 1,000 workers now
take in 2.5 million events a second, and do they still roll back without a fault?

**Why one machine cannot tell.** There, 200 nodes keep up with a fifth of the load in one generation, both before and after these changes. More do not fit its 32 cores.

**The smallest cluster that can.** The same 100 machines of 2 cores for the workers, three of 4 cores for the coordinators, and one for the benchmark, for about ten minutes.
It sends only 100 queries a second, so no machines for senders are needed.

**Answer. They take in all the events, and nothing rolls back without a fault. They are still not fresh.** [The manual](runs/performance-up-to-0.5.0.md#1000-workers) has the figures.
All 39 million rows, 17 audits and 18,000 answers were right. The cluster was held for about ten minutes.

| | First run | Second run |
| --- | --- | --- |
| Million events a second, with 100 queries a second | 0.79 | 2.49, and 5.8 in the best 3 s |
| New generations | 29, of which three came from the destroyed machine | None before a machine was destroyed, and three after |
| Changes of the leader | 12 | None |
| Sockets of a worker: median, most | 231, 1,403 | About 61, 193 |

The two runs had other machines, and only the first printed a trace. So they do not show what each fix gains by itself, or how much the machines did.
We think that the window mattered most. `SourceAlignment` let it grow only if the readers' reports came within an epoch, which through relays they often do not. That caps the intake whatever the CPUs do,
and fits the half idle machines of the first run. We had blamed the connections for that.

What is left:

- **An epoch takes about a second,** so the lag cannot stay under 2 s. `EpochSizer` then cuts the budget as if the events were the cause. It fell to 7,000 to 10,000 events for each lane,
  where epochs of a second need 13,000, and the lag rose with it. Most of that second is fixed cost, so the sizer should leave it out.
- **Catching up can overrun a small heap.** Eleven seconds after the fault, a view needed over 34 MB of a heap of 126 MB in one epoch. That was the third rollback.
- **Attempts to connect still time out,** 320 times in all, although no worker was left out with a rollback for it.

## The runs before this one

These were the manual's figures until now. They had the same layout on other machines, with all the queries throughout, so they do not show how much of the loss is the code's.

| | 1,000 workers, of which 10 were lost | The remaining 990 |
| --- | --- | --- |
| Events a second | 1.72 million | 2.04 million |
| Lag | From 45 s to 118 s | From none to 55 s |
| Queries' p50 and p99 | 154 and 3,441 ms | 174 and 2,580 ms |
| Stall after a machine was destroyed | 5.4 s | Not tried |
| The leading coordinator, cores | About 0.27 | 0.29 |

Release 0.1.0 took in only 0.85 million events a second on those 99 machines, although it had [held the load](runs/cluster-0.1.0.md#1000-workers) on others.
