# Where the main job's CPU goes

**Problem.** The aim was half of release 0.1.0's CPU time for each event. After the work on [the write path](write-path.md) and [short
queries](short-path.md) the ratio stood at about 0.84, and the result had not been profiled.

**Today.** The profile is flat, and no design that we could find removes a tenth of it. So we cut the costs that do not depend on the
events: fetches from Kafka, saves of the store's manifest, workers' reports, and the JIT compiler. **The aim is missed**; see [the full
load](#at-the-full-load).

## How it was measured

Three nodes ran on six CPUs of a 32-CPU virtual machine (EPYC family 26) whose other CPUs were overloaded. Its CPUs are hyperthreads, so
all times are up to twice those of an idle machine, and two runs of one build differ by a tenth. Only six more CPUs were left for Kafka and the load.
With 50,000 queries a second they starved the producer, so events and queries were profiled apart.

Threads' times are from `/proc/PID/task/*/schedstat`, and shares are from async-profiler with kernel stacks, over 17 s from the 35th second of load.

**Options of the JVM were compared within one cluster.** Each of the three nodes got other options. They do equal work under the same noise,
and with equal options their lanes' times agree within 1.5%. That found in one run what six alternating runs had not.

## The profile of 9264ef88

| share of all CPU, % | 2.3 million events a second, in a backlog | 1.2 million, level |
| --- | --- | --- |
| Lanes: lz4, records and JSON | 12.1 | 7.4 |
| Lanes: expressions and shipping | 6.1 | 5.7 |
| Lanes: stages and seal | 26.0 | 19.9 |
| Lanes: two followers' apply | 14.8 | 13.5 |
| Checkpoints | 7.3 | 8.2 |
| The audit's scans | 6.2 | 5.6 |
| Gateways and confirmation, for 1,000 queries a second | 7.9 | 10.2 |
| Fetching from Kafka | 3.1 | 8.1 |
| Compilers | 3.8 | 5.8 |
| The workers' control loops | 2.5 | 3.7 |
| Coordinators, their network and the sources' monitors | 3.6 | 4.8 |
| The network for rows and deltas | 2.7 | 2.6 |
| Log | 2.1 | 1.8 |
| Collector | 1.3 | 0.9 |
| **Cores** | **5.8** | **5.5** |

50,000 queries a second took 2.3 cores in a run of their own, half of it in the kernel. That makes them the largest single item at the full load.

The loops that wait for memory are 8% of the first column, and no other method has 3%. Waking threads and switching between them is 8%, spread over
all rows. What a lane does once for each shard and epoch is a seventh of its time in the second column. So short epochs cost little
in the lanes, and much in everything around them.

## What was changed

| change | before | after |
| --- | --- | --- |
| Fetches are 45 ms apart instead of 20, and the last aims at the epoch's real end. | 0.45 cores | 0.25 |
| The manifest is saved for every ninth checkpoint or once a second. It was saved after each, with four fsyncs. | 0.45 cores for the compactor | 0.36 |
| A load that has just begun gets the log that 20 s of it will need. Before, the log's room was what had been logged so far, so all replicas were written again whenever that had grown by a factor of e. | 0.34 cores for the compactor in the first 12 s | not measured |
| Reports and barriers no longer walk all replicas for the store's pressure. | 0.21 cores for the control loops | 0.19 |

These are one run on each side, in which the unchanged lanes also took 7% less.

## Options of the JVM

Each pair is two nodes of one run. The compiler's time is that of its optimising threads, from the start to the 55th second of load.

| options, against the launcher's at that time | lanes, cores | compiler, CPU s | |
| --- | --- | --- | --- |
| The JVM's own inlining | 0.833 against 0.836 | at least 28 against 16 | Less inlining costs nothing. |
| Generational Shenandoah, with huge pages and compressed pointers | 0.826 against 0.836 | at least 23 against 16 | ZGC's barriers and small pages cost nothing either. Shenandoah's two timers took 0.06 cores. |
| Inlining levels 6, sizes 400 and 100, little unrolling | 0.882 against 0.828 | at least 12 against 18 | Too far. |
| No speculation on untaken branches | 1.057 against 0.995 | 24 against 28 | |
| Three times the thresholds for optimising | 0.952 against 0.995 | 21 against 28, but 0.20 cores against 0.15 at the end | It only puts the work off. |
| No optimising of Kafka's client, Raft, the coordinator and class loading | 0.815 against 0.802 | 33 against 29 | |
| **Levels 6, sizes 600 and 150, fewer passes over loops, no profiled loop predicates** | 0.852 against 0.846 and 0.860 | 24 against 32 and 31 | Chosen. |

"At least" marks runs in which compiler threads ended, and took their times with them. Profiled loop predicates had `TupleCodec.encode` compiled five times.

## At the full load

Each variant ran once on an idle machine (EPYC family 25), at 2.5 million events and 50,000 queries a second on 8 cores, for 20 s after 30 s of load.
The build had the changes above and a warm-up of 22 s, but not the later ones to the gateway's beat, the lanes' niceness and the indexes' growth.
All answers were right. Three runs of 0da04814 on such a machine had taken 2.90 to 3.05 CPU s, and were fresh after 19 to 54 s.

| variant, in the order run | CPU s per million | freshness p50 and p99, ms | queries' p99, ms | ready after, s | fresh after, s |
| --- | --- | --- | --- | --- | --- |
| **As chosen**, the machine's first run | 2.94 | 206, 659 | 9.9 | 31.3 | 24 |
| Scans and checkpoints at nice 15 | 2.70 | 162, 337 | 7.7 | 27.7 | 9 |
| Epochs of 55 ms | 2.97 | 172, 622 | 13.9 | 27.5 | 16 |
| Lanes at nice 1, scans at 12 | 2.67 | 154, 332 | 20.9 | 27.4 | 8 |
| Epochs of 160 ms | 2.75 | 258, 515 | 9.9 | 27.1 | 7 |
| **As chosen** | 2.53 | 150, 391 | 6.3 | 27.3 | 8 |

The last run's 6.3 cores were: lanes 3.28, gateways and their network 1.59, checkpoints 0.31, scans 0.24, fetching 0.17, rows' network 0.16,
control loops 0.19, the optimising compiler 0.10 and the log 0.09. Release 0.1.0 takes about 3.6 CPU s on such machines, so half of it would be 4.5 cores.
Lanes and gateways alone are more than that. Epochs twice as long showed no saving, so 80 ms stay. The warm-up was then cut to 20 s, for the first run's sake.

**The freshness p99 of 200 ms is missed.** In the last run the median epoch was sealed 35 ms after its barrier and on all disks 25 ms later, which is
quick enough. The tail is a few seconds in which that takes 170 to 300 ms. Some are those of the audit, whose scans take two cores for a second, whatever their niceness.
Others came near the 37th second in most runs. The likely cause is that all 768 replicas double an index at once, so large indexes now grow at different
sizes. That gain is **not measured**. The next thing to try is that all of a node's scan threads rest while its lanes work, unless the cluster is behind.

A lane now also reads what has been fetched before it acts on a barrier, for at most 15 ms. In one pair of runs on the overloaded machine the p99 was
349 ms with that and 421 without, and the median 169 and 154. That is thin evidence.

## Considered and not built

All gains here are estimates from the first column, as a share of the whole job with its queries.

| design | gain | why not |
| --- | --- | --- |
| A third replica that only logs, or followers that apply lazily | 6% | On three nodes every gateway reads its own replicas. A third of all reads would cross the network, which costs more. |
| Deltas that name each row's place, so that followers skip the index | 3% | Deltas and the log grow by a sixth, and places differ between replicas after any restart or rebuild. It would help only a new cluster. |
| Rows inside the hash index | 5% | Everything that holds a row's address changes, and empty slots become four times as large. |
| A real prefetch instruction, overlapped with the work on earlier rows | 5% | Java has none. Plain loads inside the working loop block retirement, and overlap no more misses than today's separate loops. |
| A log of 60 s, for a third of the checkpoints | 3% | Three times the log on disk and in every restart. |
| Reusing parcels' and deltas' arrays | 1% | All copying of arrays is 2.5%, and the collector 1.3%. |
| Huge pages for the store | none | It has them already. |

## Wrong guesses

- I expected the collector's barriers, or the reduced inlining, to cost the lanes several percent. Neither costs one.
- I expected the fixed cost of an epoch to lie in the 768 replicas. Most of it was the Kafka client, at about 0.8 ms a fetch on this machine.
- The first warm-up with a stand-in broker made the job slower. The scratch nodes' readers outlived them and went on calling it.

## Beside the dashboards

The full load with `--dashboards 8000` fills 8 cores. One node of such a run was profiled for 15 s, on a busy EPYC of family 26 that took in 2.77 million
events a second at 2.82 CPU seconds per million while it caught up. Lanes had 58% of the samples and the gateway 24%.

The dashboards' queries are not the main cost. Their ordered tables are: 10% of all samples put new keys into ordered indexes (`KeyIndex.put`), and 4% take them out.
The likely source is the index of sellers by units, where every change of a seller is one deletion and one insertion, on three replicas. Followers' work, which is a seventh of the
main job alone, is 28% here. The next design to try is an index that sorts each epoch's changes before it applies them, so that neighbouring keys share a search. It is not built.
