# The main job and queries in release 0.1.0

**Problem.** Later work is measured against release 0.1.0, so that release's figures for the main job and for queries must stay on record
with their method.

**Today.** [Performance](../../docs/performance.md) has the current figures. Those below were the manual's for the release. Its benchmark did
not send a refused query again, and ran the nodes as root, so they cannot be set beside today's directly.

They show that the release held the full load for 15 minutes on one machine, at 2.16 CPU seconds per million events, and did not keep up on
a second. Its weak points were a new pin, a cold start, running without privilege, and few clients on three nodes.

## The main job

One virtual machine with 32 AMD EPYC cores and Linux 7.3. Three node processes share 8 cores and one disk, talk over loopback,
and run as root. Kafka, with its log in memory, and the load have other cores. Each run has a new seed, and every answer
that was checked was right.

### 15 minutes with a pin

One run of commit 39c005e, with the machine otherwise idle.

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
  --warmup 60 --seconds 900 --pin 600 --samples 0 --kafka-dir /dev/shm
```

| figure | result |
| --- | --- |
| events/s; for each engine core | 2,499,860; 312,483 |
| queries/s, none missed | 50,000 |
| freshness p50 / p90 / p99 / max, ms | 246 / 330 / **549** / 1,938 |
| latency p50 / p99 / p99.9 / max, ms | 1.12 / 2.75 / 4.77 / 22.4 |
| lag by thirds, ms | 251, 258, 253 |
| 90 audits, mean / slowest, s | 1.15 / **3.8** |
| CPU seconds per million events; cores busy | 2.16; 5.4 |
| memory before the pin / at most / for the last 7 minutes, GiB | 16.6 / 21.4 / 20.5 |
| disk at most, GiB; written, MB/s | 7.5; 340 |
| checked at the pin and at the end | 82.9M rows, 96 audits, 95,310 answers |

That is within the workload's own limits of 2 s and 10 ms. The engine was busiest, at up to 7.7 cores, in the 25 s after the pin began.

### Against the baseline

The tag `baseline` and commit 39c005e in turn, with the command above but `--warmup 50 --seconds 20` and no pin. These ran on a **second**
32-core AMD EPYC virtual machine, with Linux 6.18. There the job takes over half as much CPU time again, for a reason that is not known, and **neither
commit keeps up**. Each commit runs its own copy of the benchmark.

| | `baseline` | 39c005e |
| --- | --- | --- |
| million events/s | 1.49, 1.48, 1.79 | 2.32, 2.16, 2.51 |
| CPU seconds per million events | 5.33, 5.36, 4.45 | 3.40, 3.66, 3.15 |
| queries answered a second, of 50,000 | 39,298, 39,699, 37,089 | all |
| latency p50, ms | 13,730, 14,033, 15,155 | 5.4, 7.7, 5.1 |
| latency p99, ms | missed | 65, 78, 53 |
| freshness p99, s | 40.6, 39.3, 37.6 | 16.0, 21.7, 15.0 |

### Short runs

Other work kept the rest of the machine busy. No query was refused after the warm-up.

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
  --warmup 60 --seconds 200 --pin 140 --samples 0 --kafka-dir /dev/shm
```

| | 8 cores, no pin | 8 cores, the pin above | 6 cores, no pin |
| --- | --- | --- | --- |
| commit; seconds of warm-up and measured | f37ae8d; 35, 60 | cf2062a; 60, 200 | cf2062a; 70, 60 |
| events/s | 2,500,856 | 2,498,705 | 2,494,642 |
| freshness p50 / p99, ms | 247 / 450 | 288 / **3,897** | 21,759 / **22,799** |
| latency p50 / p99 / p99.9, ms | 1.1 / 3.0 / 5.4 | 1.3 / **15.1** / 57 | 3.0 / **56** / 122 |
| audit, mean / slowest, s | 1.5 / **2.3** | 3.0 / **11.4** | 18.4 / **20.4** |
| CPU seconds per million events; cores busy | 2.09; 5.2 | 2.43; 6.1 | 2.37; 5.9 |
| memory / disk at most, GiB | 15.6 / 4.2 | 21.1 / 7.4 | 17.4 / 5.3 |
| rows checked | 34.6M | 77.3M | 37.3M |

- **A new pin** costs 1.3 cores or more and about 5 GiB, until it is [archived](../archives.md) 30 to 40 s later. The misses of the
  second column fall in that time. In the other 5-second windows the latency p99 was 2.6 to 4.1 ms, and memory was level.
- **Without the right to [leave the idle class](../tail-latency.md)**, the latency p99 is **8 to 17 ms** in 5-second windows, against
  3 to 5 ms with it. Nodes that do not run as root need `ulimit -e 20`.
- **A cold start** into the full load takes 20 to 45 s to catch up, and refuses queries for the first 10 to 15.
- **Six cores** match the rate, but never work off the cold start's backlog.

[The slowest queries and events](../tail-latency.md) has the other runs.

### TLS

TLS costs about 7% more CPU time, and about 1 ms at the p99 of queries. It covers clients and nodes here, but not Kafka. These runs of
commit 39c005e alternated on the idle first machine, at the full load on 8 cores, for 30 s after 70 s of warm-up. All answered every query of the load.

| | without, two runs | with, three runs |
| --- | --- | --- |
| CPU seconds per million events | 2.12, 2.11 | 2.30, 2.29, 2.17 |
| latency p50, ms | 1.15, 1.14 | 1.30, 1.33, 1.27 |
| latency p99, ms | 2.9, 2.8 | 4.1, 4.2, 3.5 |
| freshness p99, ms | 420, 395 | 395, 463, 376 |
| audits or polls refused, warm-up included | 0, 0 | 1, 1, 0 |

On full CPUs it costs more. On the second machine, where neither side kept up (75f7818), gateways with TLS answered 10,336, 46,866 and
35,078 of the 50,000 queries a second, and those without at least 49,993. To measure it, set these before the command above:

```sh
export PGPASSWORD=$(bin/tidemark credentials --dir /tmp/keys --hosts 127.0.0.1)
export TIDEMARK_CREDENTIALS=/tmp/keys PGSSLROOTCERT=/tmp/keys/server.crt
```

## Queries against PostgreSQL

pgbench runs each shape on the main job's views, of 2 million keys, and on PostgreSQL 15 with the same rows and the same 3 cores.
Nothing is ingested meanwhile, and both gave the same answers. Figures are Tidemark's queries per CPU second over PostgreSQL's.
The goal for point reads is 2. Single runs of 3 s on the first machine, at commit cf2062a.

```sh
bin/tidemark bench queries --engine-cores 3 --nodes 1 --seconds 3 --protocols simple,prepared
```

| one node | prepared, 12 clients | prepared, 192 | plain text, 12 | plain text, 192 |
| --- | --- | --- | --- | --- |
| price_check, per CPU second | 58,989 / 41,104 | 87,813 / 22,854 | 68,829 / 32,902 | 95,501 / 15,469 |
| price_check | **1.44** | 3.84 | 2.09 | 6.17 |
| fraud_check | **1.56** | 3.99 | 2.54 | 6.48 |
| basket_check | 2.43 | 6.75 | 3.40 | 9.62 |
| seller_dashboard | **1.71** | 4.40 | 3.33 | 5.97 |

With three nodes on those cores, two runs of the prepared price_check gave **0.32** and **0.47** with 12 clients, and 2.83 and 2.58
with 192. Each round of queries then waits for a second node, and few clients share that cost poorly. A single node with three
cores serves queries on one thread, so with 12 clients PostgreSQL answers more prepared queries a second.

| one client, prepared | audit | few_groups | count | filter | top_10 | many_groups | join | sort | all_rows |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ratio | 1.24 | 0.90 | 1.03 | 1.04 | 1.54 | 1.56 | 1.52 | 1.03 | 0.93 |

All but the first two of these are from commit 119ca9d, before scans became cheaper.

## Against Flink

Both engines work through one backlog in Kafka, on the same cores and with no queries. Figures are thousands of events per
CPU second. Tidemark keeps three fsynced copies, and all its tables were checked and right. Flink 2.2 has the best
[tuning that we found](../flink-peer.md), is told to checkpoint every second, and discards its output.
Commit 53abfc1, with new seeds, on a 32-core AMD EPYC virtual machine that ran two or four of these comparisons at a time.

| job | Tidemark | Flink | ratio | goal |
| --- | --- | --- | --- | --- |
| Main job, 30 million events, 8 cores | 306, 549, 444 | 77, 93, 79 | **3.96**, 5.89, 5.64 | 4 |
| Back office, 8 million events, 8 cores | 100, 199, 118 | 22, 27, 22 | 4.61, 7.35, 5.36 | 3 |
| Back office, 100 million events, 5 cores, 10 GiB a node, on a busy machine | 174 | not run | | 3 |
| Nexmark queries that aggregate or rank, 4 cores, geometric mean | | | **2.94** | 3 |

Flink's back office fills a heap of 15 GiB before 20 million events. On RocksDB it did not finish 5 million in four minutes.

| Nexmark, one run each | q4 | q5 | q6 | q7 | q8 | q9 | q11 | q15 | q16 | q17 | q18 | q19 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 496 | 544 | 412 | 1,451 | 280 | 184 | 663 | 1,014 | 351 | 1,080 | 428 | 342 |
| Flink | 117 | 229 | 113 | 173 | 150 | 97 | 177 | 383 | 160 | 325 | 183 | 151 |
| ratio | 4.24 | 2.37 | 3.65 | 8.40 | 1.87 | 1.90 | 3.74 | 2.65 | 2.19 | 3.33 | 2.34 | 2.27 |

Three processes take longer to compile their code than one. With 15 seconds of warm-up instead of 30, the mean was 2.27 and
the lowest ratio 1.12. The other queries ran only that way, at commit c11ff42, against Flink with its state on the heap. q12
[is left out](../../examples/nexmark/views.sql).

| Nexmark, one run each | q0 | q1 | q2 | q3 | q10 | q13 | q14 | q20 | q21 | q22 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 317 | 303 | 801 | 183 | 302 | 230 | 507 | 101 | 416 | 442 |
| Flink | 488 | 418 | 497 | 132 | 427 | 85 | 434 | 96 | 340 | 337 |
| ratio | 0.65 | 0.72 | 1.61 | 1.39 | 0.71 | 2.71 | 1.17 | 1.05 | 1.22 | 1.31 |

```sh
bin/tidemark bench flink --events 30000000 --engine-cores 8 --warmup 15
bin/tidemark bench backoffice --events 8000000 --keys 1600000 --engine-cores 8 --warmup 15 --flink
bin/tidemark bench backoffice --engine-cores 5 --memory 10g
# One query in each run. q8, q11 and q15 add --tuning state=heap, and q8 --events 50000000.
bin/tidemark bench nexmark --engine-cores 4 --warmup 30 --flink --queries q4
```

## Subscriptions

`bin/tidemark bench dashboards --engine-cores 4 --memory 4g --seconds 6` runs the main job at 100,000 events a second on three
nodes, and checks every subscriber's final result against a query. On 4 cores of a busy AMD EPYC virtual machine, in three runs, with no subscriber wrong or cut off:

| subscribers | changes sent a second | further cores, all nodes | behind a polling query: p50, p99 |
| --- | --- | --- | --- |
| 8,000 of the leaderboard | 1.47 to 1.53 million | 0.33 to 0.43 | 10 to 11, 61 to 69 ms |
| 8,000, each of another busy seller's dashboard | 20,000 to 24,000 | 1.03 to 1.10 | 18 to 21, 66 to 76 ms |
| 1 of all of `seller_revenue` | 39,000 to 40,000 | 0.25 to 0.37 | 16 to 22, 25 to 56 ms |

Subscribers were not measured at the main job's full rate.

## The catalog

With 500 tables of 21 columns, reading all of `information_schema.columns` through psql took 47 ms, and 97 ms the first time, on a busy 32-core AMD EPYC machine.
