# Performance up to release 0.5.0

These are the figures that release 0.5.0 published, each with its command and its machine. [Marrowgate](../../examples/marrowgate/README.md) explains the workloads.
Figures in bold miss their goal. **Every answer of every run was checked and right**, unless the text says otherwise.

All machines are virtual, on shared hosts, and their speed varies by up to a factor of two from hour to hour. Compare only runs that were made in turn.
Only [the first table](#against-earlier-releases) of the main job was measured at the end of this release's work. A section that names no build is **older than release 0.3.0**:
it is of the builds from acf44c61 to a341f000, which differ by fixes and renames, and has not been measured again.

| Machine | What it is |
| --- | --- |
| Slow | 32 AMD EPYC CPUs of family 25, with nothing else running. |
| Fast | 32 AMD EPYC CPUs of family 26. |

## The main job

Three node processes share 8 cores and one disk. They run without privilege, and talk over loopback. Kafka, with its log in memory, and the load have other cores.
The full load of 2.5 million events and 50,000 queries a second starts as soon as the cluster is ready, and clients send a refused query again after 50 ms.

### Against earlier releases

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
  --warmup 40 --seconds 20 --samples 0 --kafka-dir /dev/shm
```

Two series ran on the slow machine, with the builds in turn and a new seed for each run. f2326a62 and ec2d0d91 are the newest builds that were measured, and only a few fixes came after them.
The last row is the time for which the machine's CPUs waited for their host, summed over the run. **The host disturbed four runs, and ec2d0d91 never became fresh in the worst of them.**

| Three runs each | f2326a62 | Release 0.3.0 (e16c34f8) | ec2d0d91 | Baseline (10dff1a) |
| --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.09, 2.11, 2.32 | 2.90, 2.71, 2.86 | 2.70, 2.22, 2.23 | 5.02, 5.25, 4.11 |
| Ratio of the medians (goal: 0.6 of the release) | **0.74** | | 0.44 | |
| Cores busy | 5.2, 5.3, 5.8 | 7.7, 6.8, 7.2 | 6.7, 5.6, 5.6 | 8.0, 7.8, 8.0 |
| Million events a second | 2.51, 2.50, 2.50 | 2.65, 2.51, 2.51 | 2.49, 2.50, 2.50 | **1.58, 1.48, 1.94** |
| Thousand queries a second; none was refused | 50, 50, 50 | 50, 50, 50 | 50, 50, 50 | **12, 4, 16** |
| Ready after, s (goal: 30) | 26, 26, 26 | **30.4**, 25, 25 | 27, 27, 26 | 5.5, 4.7, 4.9 |
| Fresh after, s (goal: 10) | 6, **17**, 8 | **never, 14, 14** | **never, 14**, 7 | **never** |
| Freshness p99, ms (goal: 200) | **291, 250, 260** | **10,407, 431, 486** | **20,495, 240, 247** | **49,279, 38,815, 26,895** |
| Queries' p99, ms (goal: 5) | **7.9, 6.0, 6.7** | **18.8, 6.6, 7.1** | **4,510, 5.9, 6.4** | **missed** |
| Queries' p99.9, ms (goal: 10) | **13.1**, 9.2, **11.3** | **62**, 9.7, **13.1** | **4,604, 11.1, 10.5** | **missed** |
| Slowest audit, s (goal: 2) | 0.8, 0.9, 1.0 | **2.9, 2.2, 2.1** | **4.1**, 1.0, 1.4 | **6.6, 6.7, 6.6** |
| Memory at most, GiB | 14.3, 14.3, 14.3 | 14.7, 14.4, 14.6 | 14.1, 14.3, 14.3 | 12.4, 13.0, 13.5 |
| Disk at the end, GiB | 6.0, 5.9, 6.0 | 4.4, 4.9, 4.8 | 4.9, 5.9, 5.9 | 2.4, 2.4, 2.7 |
| Written to disk, MB/s | 250, 249, 250 | 217, 230, 230 | 214, 250, 250 | 201, 188, 242 |
| Wait for the host, s | 0.7, 1.8, 1.8 | 56, 0.6, 1.4 | 601, 3.4, 0.6 | 37, 18, 0.3 |

Without the disturbed runs, the ratios are **0.76** of the release and 0.54 of the baseline's one quiet run. Against the release, the queries' latency has not clearly changed, and the files take about a fifth more disk.

The release ran its own copy of the benchmark. The baseline, which is the first build that ran the job, was driven by that of ec2d0d91 with `--node-build DIR --no-retry --privileged`,
because it answers almost no queries of clients that retry. [The journal](../baseline.md#superseded-series) has earlier series, also against release 0.1.0.

### Fifteen minutes with a pin

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
  --warmup 40 --seconds 900 --pin 600 --samples 0 --retention 60 --kafka-dir /dev/shm
```

This is one run of a build from before release 0.3.0, on half of the fast machine, while builds and tests kept the other half busy. It has not been made on the slow machine.

| | Result | Goal |
| --- | --- | --- |
| Events and queries a second | 2,500,067 and 50,000, with none refused | all |
| CPU seconds per million events | 2.36, which is 5.9 cores | |
| Ready after | 25.6 s | 30 s |
| Fresh after | **13 s** of load | 10 s |
| Freshness: p50, p99, worst | 143, **342**, 904 ms | p99 of 200 ms |
| Queries: p50, p99, p99.9, worst | 2.6, **5.7**, **10.8**, 35 ms | p99 of 5 ms, p99.9 of 10 ms |
| Queries' p99 in each 5 s of the pin's first minute | 4.6 to **6.0** ms | 5 ms |
| The audit: average, slowest | 1.4, **2.8** s | 2 s |
| Memory and disk of all nodes | Level at 17.1 and 7.9 GiB | 32 GiB of memory |
| Checked | 82.9 million rows at two epochs, 94 audits and 93,869 answers | |

The workload's own limits, a freshness p99 of 2 s and a query p99 of 10 ms, are met.

### On fewer cores

The goal is four cores. **Six take in the full load but answer too slowly, and five do not hold it reliably.** The build b4f349fd ran [the one-minute command](#against-earlier-releases) on the slow machine,
with `--engine-cores 5` and `6` in turn. Every query was answered. Four and seven cores were not tried.

| Three runs each | 5 cores | 6 cores |
| --- | --- | --- |
| Million events a second | **1.78**, 2.79, 2.75 | 2.90, 2.48, 2.53 |
| CPU seconds per million events | 2.78, 1.77, 1.76 | 2.02, 2.29, 2.27 |
| Cores busy | 4.9, 4.9, 4.8 | 5.8, 5.7, 5.7 |
| Fresh after, s of the run's 60 | **never, never, 45** | **56, 25, 25** |
| Freshness p99, s | **26, 13, 2.6** | **3.3, 0.60, 1.6** |
| Queries' p99, ms | **170, 95, 33** | **14, 11, 16** |
| Queries' p99.9, ms | **217, 140, 67** | **25, 28, 31** |
| Slowest audit, s | **3.9, 3.9, 3.0** | **3.2, 2.9, 3.4** |

The runs above 2.5 million were still catching up with their cold start, so their CPU time for an event is not that of a fresh cluster.

### At a light load

The build 54d31c6b ran the same command with 8 cores and `--rate 100000`, which brings 2,000 queries a second, three times on the slow machine. Freshness had a p99 of 146, 143 and 142 ms.
Queries had a p99 of 1.6, 1.8 and 1.5 ms, and a p99.9 of 4.0, 4.0 and 3.4 ms. This 25th of the load still kept 2.0, 2.0 and 1.9 cores busy, and took 9.9 GiB of memory.

### With the dashboards, nested events or TLS

`--dashboards 8000` adds five views, an index and 8,000 queries a second, and **that does not fit in 8 slow cores**. In one run the slow machine took in
**1.94 million** events a second, at 4.05 CPU seconds per million. It answered all queries, with a p99 of **20 to 22 ms** for every shape, where the goal is 10.
The fast machine caught up with its cold start in 70 s, with all 8 cores busy. [Keeping the index in order](../main-job-cpu.md#beside-the-dashboards) seems to be the largest added cost.

With `--nested`, events have inner objects that the views read through `jsonb` paths. At 1.5 million events a second on the slow machine, two runs of 12 s took 3.29 and 3.11
CPU seconds per million events, against 3.53 and 3.57 with flat events. So the cost of paths is within the noise. Unnesting an array of objects costs [far more](../nested-events.md#unnesting).

To measure with TLS, set these before the command. That has not been done on any build of this page.

```sh
export PGPASSWORD=$(bin/tidemark credentials --dir /tmp/keys --hosts 127.0.0.1)
export TIDEMARK_CREDENTIALS=/tmp/keys PGSSLROOTCERT=/tmp/keys/server.crt
```

### With the fraud rules

The [fraud rules](../../examples/marrowgate/fraud.sql) are to stay within 2 s beside the full load. **That goal is missed.**

```sh
bin/tidemark bench fraud --rate 2500000 --engine-cores 20 --connections 8000 --warmup 45 --seconds 35 --kafka-dir /dev/shm
```

The build 35d9c69c ran this three times, on a host that was so disturbed that the load itself started 4 s or more late. Each time the three views with window functions or an as-of join
[fell behind](../../docs/views.md#views-that-fall-behind), and were not fresh after 80 s. The main job then trailed by 2.5, 18 and 29 s. In the two runs that gave figures, each of the three took 3.7 to 4.5 µs of CPU
for an order, which is about 9 cores in all before replication. No run lasted until its tables were checked or its state had levelled off.

At 100,000 events a second and 800,000 keys, on 4 shared CPUs and 12 shards, one run was fresh after 61 s. From 110 to 155 s the rules trailed by at most 0.92 s, and all tables and topics were right.
The [journal](../window-costs.md) has the costs by cause.

## Queries against PostgreSQL

pgbench runs each query on three nodes, and on PostgreSQL 15 with the same rows and the same 7 cores. Nothing is ingested meanwhile, so shared results outlive their epochs.
Each figure is Tidemark's over PostgreSQL's, from one run on the slow machine, which ran other benchmarks on its other cores. The first two rows are look-ups by one key,
and the others are the [dashboards' queries](../../examples/marrowgate/dashboard-queries.sql).

```sh
bin/tidemark bench queries --engine-cores 7 --keys 1000000 --events 5000000 --seconds 3 --clients 1,64,192 --protocols prepared,simple
```

| Shape | 64 clients, queries a second | The same as plain text | 192 clients, for each CPU second | One client, queries a second |
| --- | --- | --- | --- | --- |
| Goal | 1 | 1 | 2 | 0.33 |
| price_check | **0.96** | 1.64 | 2.46 | 0.53 |
| whole_row | **0.90** | 1.73 | 2.56 | 0.60 |
| headline | 1.01 | 1.28 | 2.56 | 0.52 |
| country_board | 1.49 | 2.19 | 3.39 | 0.60 |
| country_chart | 1.31 | 1.68 | 4.54 | 0.80 |
| market_chart, for which PostgreSQL has no index | 69 | 63 | 200 | 12 |
| storefront | 1.33 | 2.01 | 4.51 | 0.67 |
| storefront_group | **0.79** | 1.50 | 2.59 | 0.73 |
| warehouses | 1.07 | 2.29 | 3.25 | 0.56 |
| seller_page | **0.88** | 2.31 | 3.63 | 0.58 |

With 64 clients each node's one event loop is full while about half of the cores are idle. [Other shapes](../small-reads.md#what-limits-64-clients), such as deep pages of an index, reach half of PostgreSQL's rate.

## Against Flink

Both engines work through one backlog in Kafka, on the same cores and with no queries. Figures are thousands of events per CPU second. Tidemark keeps three fsynced
replicas. Flink 2.2 has the best [tuning that we found](../flink-peer.md), checkpoints every second, and discards its output. The slow machine ran several of these comparisons at a time.
All of them are of builds from before release 0.3.0.

```sh
bin/tidemark bench flink --events 30000000 --engine-cores 8 --warmup 15
bin/tidemark bench backoffice --events 8000000 --keys 1600000 --engine-cores 8 --warmup 15 --flink
# q8, q11 and q15 add --tuning state=heap, and q8 --events 50000000.
bin/tidemark bench nexmark --engine-cores 4 --warmup 30 --flink --queries q4
```

| Job | Tidemark | Flink | Ratio (goal for the main job: 10) |
| --- | --- | --- | --- |
| Main job, first run | 493 | 74 | **6.7** |
| Main job, second run | 550 | 80 | **6.9** |
| Main job, third run | 598 | 89 | **6.7** |
| Back office, one run | 176 | 25 | 7.0 |

| Nexmark, one run each | q4 | q5 | q6 | q7 | q8 | q9 | q11 | q15 | q16 | q17 | q18 | q19 | Geometric mean (goal: 5) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 418 | 488 | 486 | 1,001 | 228 | 161 | 729 | 995 | 273 | 882 | 283 | 269 | |
| Flink | 87 | 110 | 119 | 98 | 71 | 70 | 227 | 406 | 116 | 278 | 133 | 127 | |
| Ratio | 4.78 | 4.45 | 4.09 | 10.19 | 3.20 | 2.29 | 3.20 | 2.45 | 2.36 | 3.17 | 2.12 | 2.12 | **3.3** |

All but q6, q11, q15 and q17 ran on a slightly earlier build, e1498f2e. q9, q18 and q19 store wide rows in three replicas, which Flink keeps once and in memory.
The Nexmark queries that neither aggregate nor rank have not been compared on these builds. The journal has [release 0.1.0's figures](release-0.1.0.md#against-flink) for those.

## Losing a machine

On one AMD EPYC machine, with all nodes sharing the engine's cores, so that a failed node's CPU time goes to the others:

```sh
bin/tidemark bench failover --nodes 5 --engine-cores 10 --rate 2200000 --connections 4000 --samples 0 --kafka-dir /dev/shm \
  --warmup 25 --seconds 75 --every 20 --fault PAUSE@leader,KILL@worker+KILL@leader
```

That load is 61 to 69% of the most that the cluster took in over 5 s. These are single runs of two builds, of which the second is dfcadb42. All answers were right, and no query failed on another gateway.

| Fault | Commits resume after, s | Worst lag, s | Fresh for good after, s | Queries' p99.9 until the next fault, ms |
| --- | --- | --- | --- | --- |
| Goal | 1 after a kill, 2 after silence | | 5 | 100 over a minute |
| The leader is paused | 1.61, 1.45 | 2.4, 1.6 | 3.5, stayed fresh | 35, 50 over 20 s |
| A worker is killed | 0.82, 0.70 | 1.2, 0.8 | stayed fresh | 108, 108 over 8 s |
| The leader is killed 8 s later | 0.79, 0.70 | 3.4, 2.01 | **29, 17**, from the return of both | 47, 42 over 47 s |

The host withheld CPU time from two further runs. One did not end in time. The other was never fresh, and its commits resumed after 1.68, **1.24** and **2.82** s.

With `--nodes 3 --engine-cores 8 --fault KILL_ALL --away 3`, a minute into the same load, the tables were fresh **43 and 51 s** after the nodes' start. The goal is 30 s.

### On separate machines

Five virtual machines, each with 4 AMD EPYC cores and `--memory 12g`, ran one node each, with TLS. Two more held Kafka and the load. Their network is tunnelled
through their own cores. These runs used builds from the hour before acf44c61.

```sh
bin/tidemark bench failover --rate 1700000 --queries 8000 --connections 1000 --hot-partition --untidy \
  --samples 0 --brokers KAFKA:9092 --gateways G1:5440,... --timeline timeline.csv
```

The goals are set for 70% of a cluster's best rate. **This load is only about half of it**, because the load's machine could send no more.
Each fault hit each machine once, and the machine was away for 5 to 8 s. No query failed on another gateway. The loss of a machine for good was not timed.

| Fault, five tries each | Commits stall for, s | Worst lag, s | Fresh for good after, s | Queries over 100 ms on other gateways |
| --- | --- | --- | --- | --- |
| Goal | 1 after a kill, 2 after silence | | 5 | 480 a minute |
| Killed, a node that did not lead (three tries) | 0.64 to 0.80 | 1.9 | stayed fresh | **604 to 2,594** |
| Killed, the leading coordinator (two tries) | **1.23 and 1.31** | 2.5 | **6.7** | **550 and 675** |
| Paused, once the leading coordinator | 1.14 to 1.55 | 2.5 | **5.2** | 68 to **852** |
| Cut off, twice the leading coordinator | 1.22 to 1.41 | 2.5 | **5.2** | 81 to 93 |

| All machines lose power for 5 s, three tries each | Queries are answered after, s | Fresh after, s |
| --- | --- | --- |
| Goal, from the processes' start | 10 | 30 |
| 1.2 million events a second | 5 to 6 | 23 to 24 |
| 1.7 million | 7 to 8 | **Not within 68.** The load's machine was itself up to 25 s late. |

Two of the tries at 1.2 million had the moving of work slowed down for an experiment.

## Restarting, growing and shrinking

The goal is no gap over 500 ms between commits. One rolling restart of those five machines had gaps of 179 to 271 ms for the three nodes that did not lead, and of 472
and **531 ms** for the two that did. The load's machine was late during the first three, so the run says nothing about freshness.

Doubling and halving ran once, with all nodes on 8 CPUs of one busy machine. No query failed.

```sh
bin/tidemark bench elastic --engine-cores 8 --memory 2g --keys 2000000 --rate 400000 --hot-partition --untidy
```

| Change | Took, s | Longest gap, ms | Worst lag, ms |
| --- | --- | --- | --- |
| 3 nodes to 6 | 21 | 235 | 379 |
| 6 nodes to 3 | 4 | 138 | 212 |

### A rolling upgrade

`testing/next-release/build` builds the checkout with a small patch that plays the next release. That adds a field to a message, and one to
each commit in the log. The drill upgrades three nodes to it with `cluster restart`, puts them back, upgrades them again and finalizes:

```sh
bin/tidemark bench upgrade --to "$(testing/next-release/build)" --rate 2500000 --engine-cores 8 --connections 8000 --warmup 40 --kafka-dir /dev/shm
```

It fails if an answer is wrong, if no new events are committed for more than 1 s, or if a query gets another error than `57P01`. This is one run of b7959e5a on an AMD EPYC:

| Step | Seconds | Longest gap between commits, ms | Worst lag, ms | Longest query, ms |
| --- | --- | --- | --- | --- |
| Upgrade | 145 | 609 | 3,136 | 414 |
| Back | 134 | 355 | 1,141 | 233 |
| Upgrade again | 130 | 345 | 2,046 | 384 |
| Finalize | 6 | 210 | 348 | 168 |

All answers were right. Of 21 million queries, 1,368 got `57P01`. But the drill **failed**, since the first step also had 3,301 refusals with `53000`,
which clients had to retry. The queries' p99 was 154 ms. The new processes warmed up on the same 8 cores.

## Replacing a view

One run on the five machines replaced an aggregate over 218 million orders, half of them in one partition. It took 139 s, which is 1.56 million events a second against a goal of one million,
and the worst lag was 358 ms. **Its answer was not checked**, because the run was ended before the check had finished.

```sh
bin/tidemark bench replace --untidy --rate 100000 --events 190000000 --brokers KAFKA:9092 --gateways G1:5440,G2:5440
```

A replacement that needs no history ran once beside the full load, on 8 cores of the fast machine with `--retention 20 --pin 25`. Kafka had dropped the start of every partition.
`ALTER SOURCE orders ADD COLUMN` took 2 s, and a new formula in `fraud_score` took 19 s. All tables were exact afterwards, also at the earlier pin. The cores were 90% busy before, and the tables
trailed by up to **3.8 s** meanwhile, against a goal of 2.

## Overload

Unless a section says otherwise, these are single runs on new seeds. No node died by itself in any of them. The machines are virtual, with AMD EPYC cores and
4 GiB a core. They talk through tunnels on their own cores, with a round trip of about 2 ms. Their speeds vary by up to a factor of two, also from one minute to the next.

### At half the standard load, on one machine

Four nodes with all roles, Kafka and the load share one machine with 8 cores. The load is 750,000 events and 15,000 queries a second.

    bin/tidemark bench overload SCENARIO --rate 750000 --connections 2400 --nodes 4 --memory 5g --samples 0 --warmup 50

| Scenario | Result | Target | Largest node, of 5 GiB |
| --- | --- | --- | --- |
| `replay` | The 200 million events drained in 109 s, with a node killed halfway. That is **1.89 million** a second on top of the live load. Commits were at most 0.93 s apart. | 2.5 million; 1 s | 3.5 GiB |
| `hot-key` | The tables stayed fresh, and were at most 0.57 s old. | fresh within 30 s | 2.5 GiB |
| `hot-shard` | The tables stayed fresh, and were at most 0.69 s old. | fresh within 30 s | 2.6 GiB |
| `slow-node` | The tables stayed fresh, and were at most 0.93 s old. | fresh within 30 s | 2.7 GiB |
| `spike` | Of 150,000 queries a second, 107,000 were answered, with a p99 of **18 s** from when they were due. The lag reached **32 s**, and the tables were fresh 21 s after the spike. Eleven of the 20 scans got `53000`. The clients used the same 8 cores. | 15,000; 50 ms; 2 s | 3.0 GiB |
| `reprocess --kills WORKER_BUILD,LEADER_SWITCH --round 200` | With a worker killed halfway, 202 million orders took 145 s, and the lag reached **2.4 s**. With the leading coordinator killed at the switch, 247 million took 121 s, and the lag reached 1.5 s. All 10,987 reads were of one version, and the pins kept the old one. | 2 s | 3.7 GiB |

### A spike at the standard load, on one machine

    bin/tidemark bench overload spike --rate 1500000 --connections 4800 --nodes 6 --engine-cores 12 --samples 0 --warmup 30 --kafka-dir /dev/shm

For a minute, 300,000 queries a second are due instead of 30,000. The build 54d31c6b ran this three times on the slow machine, whose host withheld CPU time from the third run.

| | Three runs | Target |
| --- | --- | --- |
| Worst lag, s | 0.53, 0.51, 1.18 | 2 |
| Thousand queries answered a second | 69, 68, 60 | 30 |
| Thousand tries refused a second | 56, 56, 53 | |
| p99 of a try's rows or refusal, ms | 40, 46, **59** | 50 |
| p99 of the answers from when they were due, s | 50, 50, 52 | |
| Scans refused, of 20 | 13, 14, 12 | |
| Refusals end, s after the spike | 14, 14, 14 | 30 |
| Largest node, GiB | 3.3, 3.3, 3.3 | 8 |

The only error was `53000`. The clients made just 113,000 to 124,000 tries a second, so most of the spike waited in them and never reached a gateway.

### At the standard load, on separate machines

The load is 1.5 million events and 30,000 queries a second over about 4,800 connections, with TLS. Six workers each have a machine with 2 cores and `--memory 6g`. One machine with 8 cores runs
three coordinators and two gateways, and another runs Kafka and the load. In `spike` and `all-at-once` there are three gateways instead. Each has four cores of its own machine, and
its queries come from the other four, with `--beside`.

    bin/tidemark bench overload SCENARIO --rate 1500000 --connections 4800 --samples 0 --warmup 60 \
      --brokers KAFKA:9092 --gateways G1:5440,G2:5440

| Scenario | Result | Target | Largest worker, of 6 GiB |
| --- | --- | --- | --- |
| `replay` | The backlog drained at **650,000** events a second on top of the live load, and 58 s of lag **remained** when the load ended three minutes later. Commits were up to **1.7 s** apart. A worker was killed after a fifth of the backlog, not half, so its recovery counts in that gap. | 2.5 million; 1 s | 2.9 GiB |
| `hot-key` | The tables stayed fresh, and were at most 1.5 s old. | fresh within 30 s | 2.7 GiB |
| `hot-shard` | The run was still 3 s behind from its cold start, and was fresh 15 s later. **It did not stay so**: the lag passed 3 s again, and was 2.4 s at the end. | fresh within 30 s | 2.7 GiB |
| `slow-node` | The lag rose to about 5 s, and was within 2 s after 25 s. It passed 2 s again later, so the tables were fresh for good after **84 s**. | 30 s | 2.7 GiB |
| `spike` | Of 300,000 queries a second, 184,000 were answered, with a p99 of **22 to 31 s** from when they were due. The lag reached **6.7 s**, and was within 2 s again after 30 s of the spike. One of the 20 scans got `53000`. | 30,000; 50 ms; 2 s | 2.8 GiB |
| `all-at-once` | One disk took 10 MiB and 100 operations a second, and commits went on without its worker after about 2 s. They were at most 2.0 s apart. The run was still 6 s behind from its cold start. The other five workers did not catch up, and the lag was **25 s** a minute after the spike. | fresh within 30 s | 3.0 GiB |

The spikes here and at half the load were run before gateways [shed them](../shedding-spikes.md). Their clients retry, and count latency from when a query was due, so what the gateways cannot answer shows as latency. The workers' machines were 60 to 90% busy in most of these runs.
Release 0.1.0 did better in [its runs](overload-runs.md) of `replay`, `hot-shard`, `slow-node`, `spike` and `all-at-once`. Those were on other machines, and the two builds were not compared on the same ones.

`reprocess` was not run at this load.

### Flood

    bin/tidemark bench overload flood --rate 15800000 --best 7890000 --queries 15000 --connections 2400 --nodes 4 --memory 5g --samples 0 --warmup 30

Four nodes on one machine with 8 cores took in **5.71 million** events a second for five minutes. Commits were at most 0.80 s apart, no query failed, and the largest node took 3.6 GiB.
The target is 90% of the best rate. That machine's best over 20 s was 7.89 million before the flood, and 5.82 and 6.95 million after it, so the flood kept **72%** of the highest and 98% of the lowest.

### Pins

    bin/tidemark bench overload pins --rate RATE --warmup 180 --retention 60 --samples 0

Five pins and one slow statement are each held for 11 minutes, and a node is killed meanwhile. The machines are those of the two tables above.

| | Half load, one machine | Standard load, separate machines | Target |
| --- | --- | --- | --- |
| Rescans that equal the first scan | 15 | 15 | 15 |
| The 11-minute statement | Gave its epoch's rows | Gave its epoch's rows | the same |
| Files over live rows, with only the first pin | 2.91 | 2.88 | 3 |
| With only the last pin | **3.50** | **3.55** | 3 |
| With all pins | Level | Level | level |
| After the last release | 1.66 | 1.68 | 2 |
| Freshness p99; worst | **2.3 s**; 4.5 s | **7.2 s**; 11.0 s | p99 within 2 s |
| Queries | 600 were lost with the killed node. | None was lost, and there were 1,144 refusals in 38 million. | |

### State larger than memory

    bin/tidemark bench large-state --memory 512m

Three nodes on one machine with 8 cores held 200 million rows. Their replicas took 16.1 GiB, which is 10.7 times the nodes' memory, in 18.5 GiB of files. The largest node peaked at 430 MiB.
They took 205,000 inserts and then 176,000 updates of cold rows a second, with at most 1.5 s between commits. A full scan took 14 s. In three rounds, point reads of random keys had a p50 of
0.63 to 0.66 ms and a p99 of 3.6, 2.4 and 2.3 ms, and the slowest took 180 ms. The machine's memory was large enough to cache the files. A billion rows were not run.

### Random faults

    bin/tidemark bench overload soak --rate 750000 --connections 2400 --nodes 4 --memory 5g --samples 0 --warmup 60 --seconds 1930 --retention 75

This ran for **32 minutes**, not an hour, at half the standard load on one machine with 8 cores. It had 28 faults: 5 kills, 10 orderly stops, 9 pauses and 4 wiped disks. All answers were right:
41.9 million rows at the end, 193 audits and 198,491 queries. The tables were fresh 30 s after every fault. Freshness had a p99 of 1.2 s, and was 3.5 s at worst.
Against the middle third, the last third had 102% of the memory, 106% of the open files and 99% of the disk for each live byte, where the limit is 110%. The largest node took 4.2 of its 5 GiB.
Of 29 million queries, 3,032 failed with their killed or stopping gateway, and there were 132 refusals. The queries' p99 was **196 ms**, against a target of 10 ms for a healthy cluster.

## Large clusters

These are single runs on the same kind of machines, with TLS and the built-in generator.

### From 4 to 64 workers

Each worker has a machine with 2 cores and `--memory 6g`. The coordinators, a gateway and the benchmark share one more. Each worker is offered 3 million events a second.

    bin/tidemark bench marrowgate --generator --gateways HOST:PORT --rate RATE --queries 100 --warmup 30 --seconds 20 --samples 0

| Workers | Million events a second | For each core | Against 4 workers (target 70%) |
| --- | --- | --- | --- |
| 4 | 5.02 | 627,000 | |
| 16 | 18.3 | 572,000 | 91% |
| 64 | 47.1 | 368,000 | **59%** |

Eight and 32 workers were not run.

### Ten times the load

The target is 25 million events and 500,000 queries a second within 2 s, for five minutes from a cold start, on at most 128 cores. **It was missed.** Sixteen machines with 8 cores each ran one
worker and gateway, and three also a coordinator. Further machines sent the queries with `--beside`.

    bin/tidemark bench marrowgate --generator --gateways G1:5440,... --rate 25000000 --seed SEED --start INSTANT \
      --queries RATE --connections N --warmup 20 --seconds 280 --samples 0

| Connections | Queries answered a second | Events a second | Freshness | Cores busy, with kernel and tunnels |
| --- | --- | --- | --- | --- |
| 8,000 | **238,000** | 25 million | Up to **10.6 s** after the cold start, and within 2 s for good from 55 s on. The median was 0.49 s. | 75 |
| 40,000 | 491,000 | **20.0 million** | **Never fresh.** The lag was 68 s at the end. | 88 |

In the first run each connection's query took about 34 ms, so 8,000 connections could send no more, and the rest fell behind. In the second, the senders that kept up saw a median of about 80 ms and a p99 of
170 to 290 ms at the end, and the coordinators' lead changed twice in the first minute with no fault. The first run's idle cluster was still on its machines.
All tables were checked after both runs. Sampled answers were checked on one of 9 senders in the first run, and on 12 of 14 in the second. Fewer cores were not tried.

### 1,000 workers

Ten small workers ran on each of 100 machines with 2 cores, with 4,096 shards. Three machines with 4 cores each ran a coordinator and a gateway. This is one run of 15ee56f5a as it stood before its merge.
The workers take in all of the main job's events, but **miss its freshness and latency, with only 100 queries a second.** One machine was destroyed at second 137.

    bin/tidemark bench failover --generator --gateways G1:5440,G2:5440,G3:5440 --rate 2500000 --start INSTANT \
      --queries 100 --connections 24 --warmup 60 --seconds 120 --samples 0

| | Result | Target |
| --- | --- | --- |
| Events a second | 2.49 million | 2.5 million |
| Lag in the first minute, from a cold start | Up to **15 s** | |
| Each second's worst lag, from then until the fault | 1.3 to **3.7 s**, with a median of **2.4 s** | p99 within 2 s |
| Freshness p99, with the fault | **9.0 s** | 2 s |
| Queries' p50 and p99; none failed | 6.4 and **59 ms** | p99 within 20 ms |
| Longest time without a commit after the fault | 3.1 s | 5 s |

An earlier build, which did not keep up, answered 50,000 queries a second there with a p99 of **10.9 s**. That has not been tried again. [The journal](../a-thousand-workers.md) has both runs.
These machines' speeds vary widely. Release 0.1.0 [held this load](cluster-0.1.0.md#1000-workers) on one set of them, and took in only 0.85 million events a second on another.

## The peak day

    bin/tidemark bench peak-day --rate 2500000 --seconds 1800 --connections 8000 --engine-cores 22 --memory 20g --retention 45 --patience 480 --kafka-dir /dev/shm

This runs the main job with its five views `critical`, the dashboards, the [fraud rules](../../examples/marrowgate/fraud.sql) with their sinks, and a continuous backup. The phases below begin at times drawn from the seed. They may overlap,
except that the three faults come in turn.

| Phase | What happens |
| --- | --- |
| Pin | An analyst pins an epoch for a third of the day, and groups, joins and sorts all its buyers four times. |
| Hopeless view | A view is created that spends milliseconds on each order from a little later on, so that its backfill can end. If that takes longer, it is created again with more time. It must then fall behind, and is dropped after a fifteenth of the day, or 15 s if that is longer. |
| Replacement | `seller_revenue` is built again from all orders. Kafka keeps them until then, so this begins in the first 15% of the day. |
| COPY | One row for each of the `--keys` items is copied into a table. |
| Spike | The main job's queries rise tenfold for a thirtieth of the day, with twenty more audits. |
| Kill, pause | One node is killed and another paused, each for 10 s, or a twentieth of a shorter day. |
| Rolling restart | All nodes are restarted one by one. |

For each phase the report gives the freshness and latency of the events and queries that were due in it, the relations that were not live, and the sources that trailed by over 2 s.
A spike or a fault counts until 10 s after its end. All tables and the sinks' topics at the end, the analyst's answers and a sample of the other answers are compared
with an independent computation. The backup stops with the load. After these checks the cluster is destroyed and restored, and its tables are checked again.
Kafka's retention grows by as much as a source trails. The load ends early if space runs out, and a check that fails or outlasts `--patience` is listed as incomplete.
The figures for CPU and memory miss a part of the rolling restart.

**The day does not hold at full size.** One run of 2c3cc26e, of 300 s, had four nodes of 16 GiB on 22 cores of an AMD EPYC machine. About 19 cores were busy, and the lag grew by 0.65 s a second
before any phase had begun. Queries then had a p99 of 24 to 51 ms. The nodes' disks reached 55 GiB under the pin and the COPY, and the run ended for lack of space, unchecked.

**At a fifth of the rate, keys and connections it runs to its end.** One run of e8ca41a0, of 600 s at 500,000 events a second, had only right answers, in all tables, both topics and the restore.
Freshness had a p99 of 834 ms. Point queries missed their target, with a p99 of 19 ms. Shorter runs at 800,000 events a second missed the limit of freshness.
[The journal](peak-day.md) has the runs, and says where the time went.

## Continuous backup

    bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 --warmup 35 --seconds 20 --kafka-dir /dev/shm --drill --backup s3

This is the full main job, beside a client that runs transactions on two tables. Just after the last query, all nodes are killed and their disks deleted, while the events go on.
The restored tables must have the transactions of the restored epoch. All views are checked at the first epoch that answers, and again once they have caught up.

These runs of 2f9ef2d6 took turns on an AMD EPYC machine. Each store ran only once. The runs without a backup had the same transactions, and the host disturbed the first and the last.

| Backup | None | Folder | None | MinIO | None | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| Busy cores | 7.6 | 7.1 | 6.1 | 6.4 | 7.1 | |
| Of those, the backup's threads | | 0.43, or 6% more | | 0.75, or **13%** more | | 10% |
| p99 of freshness, ms | | 710 | | 308 | | 2,000 |
| p99 of queries, ms; a range is by 5 s | **30–72** | **28** | 6–7 | **12** | **13–31** | 10 |
| Greatest `age`, s | | 4.6 | | 4.8 | | 10 |
| Lost, s | | 1.0 | | 1.4 | | 10 |
| First answer, s after the command | | 37 | | 35 | | 60 |
| Fresh again, s after the command | | 81 | | 64 | | |

Both restores were exact, in 65 million checked rows each. Loading took 11 s, and the nodes' [warm-up](../../docs/operations.md#cpus) 20 s.

At a 25th of this load, the backup uploaded 20 bytes an event. At that ratio a day of the full load stores 4.2 TB and takes about 600,000 writes, which cost $3 at $0.005 a thousand.
