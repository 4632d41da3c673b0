# From 4 workers to 1,000

**Problem.** Two costs grow too fast with the number of workers: a barrier between each pair of workers in each stage, and a leading
coordinator that hears from every worker twenty times a second. At 1,000 workers the first is a million messages a stage.

**Today.** From 96 workers on, N workers form about √N groups, and rows, barriers and reports travel through a relay in each group. This
page calls that the *grid* (a04b270, 88779c7). It costs further hops for the rows, so smaller clusters still talk in pairs. [A later page](stages-and-wake-ups.md)
has today's routes.

[The figures of release 0.1.0](runs/cluster-0.1.0.md) have the results, the machines and the network's limits. Every figure here is from one run,
made while moving a lead still paused commits. It [no longer does](moving-work.md).

## The curve

    M events/s, two cores a worker, all pairs
     4  ███                                                        3.3, 3.8 (and 3.5 on another set, catching up)
     8  █████████                                                  9.0
    16  ███████████████                                           15.4
    32  ████████████████████████████████                          31.7
    64  █████████████████████████████████████████████████████████ 56.5

The line is straight for two reasons that cancel. CPU time per event falls, from 1.8 µs at 4 workers to 1.1 µs at 64, because the keys stay the
same: an epoch has more events for each changed row. But the share of the cores that is busy falls too, from 76% and 84% to 50%, because each stage waits for the
slowest machine. At 64 the leader took work from three machines, in four handovers, and the rate was still rising. A job whose keys grow with its rate would not get the first effect.

## All pairs against the grid
Both are in the engine, and `--grouped-from` forces either. Where they cross depends on the CPU that a worker has.

Ten small workers on each two-core machine, at 1,000 events a second for each worker:

| workers | cores busy for each machine: pairs | grid | freshness p99, ms: pairs | grid |
| --- | --- | --- | --- | --- |
| 20 | 1.15 | 0.85 | 403 | 374 |
| 40 | 1.53 | 0.95 | 1,935 | 533 |
| 80 | 1.26, before any event | 0.88 | defining the job took over 100 s; stopped unchecked | 466 |
| 160 | 1.22, before any event | 0.93 | the job was not defined in time; stopped | 608 |

The grid's cost for each worker is flat, and it already wins at 20. Part of that is its slower heartbeats and polling. These machines also held the idle workers of another run.

With two cores for each worker and a backlog, all pairs still win at 64: 56.5M events a second against 51.0M. The grid sends 3.25 GB/s against 2.35, and a relay's
machine 120 MB/s against 50. Nothing was measured between 64 and 1,000 with such workers, so the default of 96 is an estimate: 95 peers, in three stages five times a
second, at about 100 µs a message, take a seventh of a core.

One threshold was wrong, then. `cluster up --nodes 80` would have used all pairs. It now takes 20 where nodes outnumber processors (530a972).

## Three runs at 1,000 workers
Nearly the same 100 machines, and the full load. "Lag" is the worst of each second.

| run | change | freshness before the fault | busiest machine, cores on average | stall when a machine is destroyed |
| --- | --- | --- | --- | --- |
| 1 | epochs of at most 600 ms | p50 1,625 ms, p90 2,115 ms; lag up to 2.6 s | 1.61 | 4,110 ms, no query failed |
| 2 | epochs as long as the last commit took, up to 900 ms (186def8) | p50 1,542 ms, **p99 4,799 ms** | 1.55 | 3,684 ms, no query failed |
| 3 | reads avoid busy workers; epochs take three quarters of the last commit (8bb9419) | p50 939 ms, **p99 1,642 ms** | 1.48 | none destroyed |

Run 1 has no p99, because the benchmark that watched it counted its last events as never shown (d5659e7).

**A wrong guess.** In run 1 epochs came exactly every 600 ms while the lag drifted between 0.7 and 2.5 s, which looked like a queue of epochs that longer ones would
drain. They did not: run 2 was worse, and refused 139 queries. The samples by machine showed why. The median machine used 0.9 cores, and the same few used 1.7 to 1.9 at times for the
same work, counting what their hosts stole. Their lanes yield to network threads and starved, and the balancer then spent handovers on one of the ten workers of such a machine.

**What worked.** A point read costs a small worker about 0.2 ms, plus the tunnel, and reads were about a quarter of those machines' work.
Any of three replicas can answer, so moving reads costs nothing, where moving a lead costs a pause of 1 to 2 s. Each answer now carries how
busy the lanes are. Run 3 changed two things at once, and had a few unrelated commits too, so their shares are not known. All workers
together got busier, 114 cores against 96, because epochs got shorter.

## Ten times the load: a miss
A quarter of it holds on 32 cores, of which 20.6 are busy, so 128 cores should do. That is not a measurement. The one full-size run had 104
cores and only 57 s of load. Its cold nodes took in 6 to 14M events a second for the first 30 s and fell 25 s behind, and there was one
rollback and two handovers. They then took in 21 to 39M a second over spans of 5 s, with all the queries, on 65 busy cores. At that pace the
backlog needs minutes. The run was ended unchecked. The next should warm up for five minutes.

## 200 nodes on one machine

| CPUs | events a second | start, s | result |
| --- | --- | --- | --- |
| 6 | 20,000 | 101 | Fell behind, on 180 of the 196 workers. Why the others did not return was not found. Stopped unchecked. |
| 8 | 20,000 | 54, 80, 86 | A p99 of 9.6 s in the first. The others fell behind, starting from the 100 s of events that came while the job was being defined. |
| 8 | 2,000 and 10,000 | 55 to 85 | [Six runs](runs/cluster-0.1.0.md#200-nodes-on-one-machine). One had a p99 within 2 s. |
| 18, of which other work left 6 to 8 | 20,000 | 51 | Fell behind. Stopped unchecked. |
| 20 | 10,000 | 30 | A p99 of 762 ms on 15 busy cores, all answers right (9d4e37b). The machine's other 12 CPUs were overloaded. |

The cost is fixed: 7 cores are busy at 2,000 events a second and at 20,000. Longer epochs and a lower priority for workers did not close the gap, and the profile has no
hot spot to remove. By the 0.09 cores a worker that the grid took above, 200 nodes need about 18 cores. Far fewer would need workers that share a process.

## Other bottlenecks

| met | cause | remedy |
| --- | --- | --- |
| All sellers' changes went to one shard | Each of 4,096 shards passed on its top 100. | A second filter (de502ab). |
| The first placement was sent again and again | A relay needs the addresses that are in it. | It reads it first (292e956). |
| One newcomer reconnected everybody | A new grid for each generation. | Workers keep their seats (783b280). |
| A reader could send under 1 MB an epoch; found by arithmetic | The cap assumed that every worker reads, but 192 do. | It grows by up to four times (3dc21dd). |
| 125,000 queries a second levelled off at 97,000, with idle cores on all sides | The one sending machine. | Two senders held it. |
| A cluster of 1,000 changes its leader two or three times as it forms | The first placement holds up the coordinator's loop for longer than an election's timeout. | None. It costs 1 to 3 s, once. |
| With 200 nodes on 8 cores the coordinators kept losing their lead | They competed with 196 equals. | Workers start with a lower priority (530a972). It still happens. |
| A nearly idle small worker takes 60 ms of CPU a second, at four epochs a second | No hot spot: about 600 wake-ups a second with cold caches. Decoding messages is 12%, compiling 12%, and interpreted code 14%. | None. |
| The Kafka run first missed, with a p99 of 10.8 s | Its 30 s of warm-up ended while the cold producer's backlog was being drained. | 55 s of warm-up. |

## What would break at 10,000
Estimates, from the figures above.

1. **The slowest machine.** Each stage waits for the worst of 1,000 machines, and failures become routine. Every failure restarts the epoch everywhere, which
   in these runs cost half a minute of stale results. Recovery would have to be confined to the shards that lost a leader.
2. **Messages of one row.** A worker that has rows for all groups sends √N messages a stage, 100 instead of 32, each with less in it. A third hop would bring that to 22.
3. **The placement.** It lists every shard, each node holds all of it, and the leader computes it on the loop that also runs Raft. At 40,000 shards that would take seconds.
4. **Reports.** In simulation a coordinator gets 192 kB a second at 1,000 workers and 656 kB at 2,000, so more than in proportion. The leader still decodes every worker's report: at 0.18 cores for 1,000 it would need a second level of relays that sum them up.
5. **Gateways.** Each has a connection to every worker and finds no two reads for the same one. A scan visits every shard, and an audit already takes 16 s.
6. **Partitions.** The main job's 192 would leave 98% of the workers without input.
