# The final figures of release 0.6.0

All runs were made on a virtual machine with 32 AMD EPYC CPUs that ran nothing else. Each series had a fresh one, so compare only runs that were made in turn. The tables have all runs, in their order. "Waited" is the time for which the machine's CPUs waited for their host, summed over the run.

## PostgreSQL as a source

    bin/tidemark bench postgres --engine-cores 12 --rows 4000000 --changes 500000 \
      --sizes 100,2,20000,500000 --seconds 8

543a0068e (old) and a75b39c62 (new) ran in turn, each under its own benchmark. Among the commits between them is db3589392, which reads the stream in batches. All answers were right, and every shard had three copies. Rates are in thousands of rows a second, with those of PostgreSQL's own subscription in brackets.

| | Old | New | Old | New | Old | New |
| --- | --- | --- | --- | --- | --- | --- |
| Snapshot, cold | 1,470 (385) | 2,008 (408) | 2,176 (411) | 2,116 (453) | 2,232 (445) | 2,168 (451) |
| Snapshot, again | 1,861 | 2,840 | 2,699 | 2,722 | 2,801 | 2,691 |
| Transactions of 2 | 50 (41) | 76 (47) | 53 (45) | 71 (48) | 53 (45) | 79 (45) |
| Of 100 | 109 (83) | 146 (89) | 105 (81) | 162 (89) | 107 (89) | 155 (89) |
| Of 20,000 | 97 (88) | 138 (91) | 106 (98) | 117 (90) | 105 (99) | 124 (77) |
| One of 500,000 | 71 (70) | 107 (67) | **74 (78)** | 90 (77) | **77 (77)** | 108 (74) |
| Decoding alone: of 2 | 233 | 302 | 305 | 325 | 319 | 255 |
| Of 100 | 498 | 691 | 569 | 549 | 698 | 669 |
| Of 20,000 | 493 | 598 | 563 | 489 | 578 | 446 |
| One of 500,000 | 199 | 249 | 255 | 258 | 251 | 239 |
| CPU seconds per million: snapshot, cold | 6.7 | 4.4 | 4.2 | 4.2 | 4.0 | 4.0 |
| Snapshot, again | 5.1 | 3.4 | 3.6 | 3.3 | 3.0 | 3.1 |
| Transactions of 2 | 43.2 | 15.8 | 33.6 | 18.0 | 31.7 | 15.3 |
| Of 100 | 21.2 | 14.7 | 22.7 | 12.5 | 23.1 | 14.4 |
| Of 20,000 | 18.7 | 11.7 | 17.7 | 15.1 | 17.4 | 12.7 |
| One of 500,000 | 18.6 | 11.0 | 17.2 | 12.0 | 17.5 | 10.5 |
| Freshness p50/p99 at 100,000 rows a second, ms | 123/269 | 116/194 | 106/176 | 113/219 | 102/181 | 112/180 |
| Waited, s | 0.25 | 0.14 | 0.20 | 0.12 | 0.17 | 0.19 |

The new build beat the subscription in every run, by 1.2 to 1.8 times for changes. **It misses the goal of 250,000 changes a second.** The snapshot took in twice its goal of a million.

## History

    bin/tidemark bench archive --events 1000000000 --rounds 3 --nodes 3 --engine-cores 12

b78b8770d ran this once, which took 444 s. Each backfill reads 300 million rows. All answers were right, every shard had three copies, and the machine waited 1.75 s. The cells are seconds, with CPU seconds in brackets.

| Round | Kafka | Archive | Files | New files |
| --- | --- | --- | --- | --- |
| 1, which warms up | 9.12 (99) | 10.86 (110) | 3.40 (32) | 3.89 (32) |
| 2 | 8.79 (93) | 9.69 (97) | 3.06 (28) | 3.70 (30) |
| 3 | 8.80 (94) | 10.61 (105) | 3.56 (32) | 3.78 (32) |

In the warm rounds **the archive took 1.10 and 1.21 times as long as Kafka, which misses its goal.** Files were 2.9 and 2.5 times as fast, and new files 2.4 and 2.3. The live table was never over 0.2 s old. Archiving took 22.8 s and 238 CPU seconds, and stored 45.3 bytes an event against Kafka's 55.0.

**The run with `--nodes 6 --engine-cores 24` gave no figure.** It was cut off after 486 s, before it had printed the line on archiving, which came after 348 s with three nodes. The machine waited 38.9 s. That run leaves Kafka and the writers of the backlog 8 CPUs instead of 20, which is the likely cause, but nothing shows which step it was in. Allow it a quarter of an hour.

## The main job against release 0.5.0

    bin/tidemark bench marrowgate --node-build DIR --rate 2500000 --engine-cores 8 --connections 8000 \
      --warmup 40 --seconds 20 --samples 0 --patience 90 --kafka-dir /dev/shm

Release 0.5.0 (cb1196576) and 4f718215b ran in turn, both under the benchmark of 4f718215b and with a new seed for each run. Each run checked over 29 million rows, six audits and about 6,000 of the load's answers, and all were right. Every shard had three copies. All runs took in the full load, and no query was refused or missed.

| | 0.5.0 | New | 0.5.0 | New | 0.5.0 | New |
| --- | --- | --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.45 | 2.03 | 2.14 | 1.93 | 2.21 | 1.83 |
| Cores busy | 6.2 | 5.1 | 5.4 | 4.8 | 5.5 | 4.6 |
| Freshness p50/p99, ms | 146/372 | 238/365 | 130/258 | 232/365 | 134/281 | 224/341 |
| Queries' p50, ms | 2.92 | 2.68 | 2.62 | 2.63 | 2.74 | 2.62 |
| Queries' p99, ms | **12.38** | **10.16** | 6.07 | 7.11 | 7.32 | 6.70 |
| Queries' p99.9, ms | 19.5 | 17.5 | 11.2 | 11.3 | 11.0 | 12.1 |
| Slowest audit, s | 1.3 | 0.8 | 1.1 | 0.7 | 1.1 | 0.7 |
| Most memory, GiB | 14.5 | 12.6 | 14.4 | 12.4 | 14.3 | 12.7 |
| Disk at the start and the end, GiB | 5.6, 5.8 | 7.9, 10.1 | 5.5, 5.8 | 7.9, 10.1 | 5.5, 6.0 | 7.9, 10.1 |
| Written, MB/s | 254 | 171 | 250 | 171 | 250 | 171 |
| Ready after, s | 46.7 | 44.2 | 25.3 | 25.2 | 25.8 | 25.3 |
| Fresh after the load began, s | 23 | 7 | 8 | 7 | 8 | 8 |
| Waited, s | 0.85 | 0.41 | 0.45 | 0.51 | 0.92 | 1.74 |

The medians are 1.93 CPU seconds against 2.21, a ratio of 0.87, and the ranges do not overlap. In return the median event shows about 100 ms later, and the disks hold more and were still filling. The first run of each build missed the queries' limit of 10 ms.

## The main job against the baseline

The same command, with `--patience 150`, ran the baseline (10dff1a) and bdd2f5c56 in turn, both under the benchmark of bdd2f5c56. That commit differs from 4f718215b only in how a source resumes and how times are written in definitions. The baseline also had `--no-retry --privileged`, [as before](performance-up-to-0.5.0.md#against-earlier-releases). All answers that were checked were right, and every shard had three copies. Of the baseline's sampled answers, 17, 8 and 2 were at epochs that no poll saw.

| | Baseline | New | Baseline | New | Baseline | New |
| --- | --- | --- | --- | --- | --- | --- |
| CPU seconds per million events | 5.52 | 2.13 | 4.41 | 1.96 | 5.37 | 1.94 |
| Cores busy | 8.0 | 5.3 | 8.0 | 4.8 | 7.9 | 4.8 |
| Million events a second | **1.44** | 2.50 | **1.81** | 2.47 | **1.48** | 2.50 |
| Thousand queries a second | **6.5** | 50 | **9.2** | 50 | **0** | 50 |
| Freshness p50/p99, ms | **37,151/37,887** | 246/387 | **28,239/30,015** | 232/380 | **34,847/35,839** | 234/363 |
| Queries' p50, ms | missed | 2.85 | missed | 2.70 | missed | 2.65 |
| Queries' p99, ms | **missed** | **11.58** | **missed** | 7.25 | **missed** | 7.29 |
| Queries' p99.9, ms | missed | 17.7 | missed | 10.8 | missed | 12.7 |
| Slowest audit, s | 7.6 | 1.0 | 7.5 | 0.7 | 6.3 | 0.7 |
| Most memory, GiB | 11.6 | 12.6 | 13.3 | 12.6 | 12.1 | 12.7 |
| Disk at the end, GiB | 2.3 | 10.2 | 2.6 | 10.1 | 2.3 | 10.1 |
| Written, MB/s | 194 | 171 | 231 | 171 | 194 | 171 |
| Ready after, s | 5.5 | 44.3 | 5.3 | 25.4 | 4.8 | 25.1 |
| Fresh after the load began, s | **never** | 7 | **never** | 9 | **never** | 9 |
| Waited, s; for the new build with its run beside Flink | 1.66 | 1.03 | 0.81 | 4.01 | 7.88 | 1.56 |

The medians are 1.96 CPU seconds against 5.37, a ratio of 0.36. The baseline did not keep up, so its figure is for fewer events and far fewer queries.

In both series the new build's first run on the fresh machine took 44 s to be ready, and missed the queries' limit of 10 ms. So did the first run of 0.5.0. The cause was not looked for.

## Against Flink

    bin/tidemark bench flink --events 30000000 --engine-cores 8 --warmup 15

This ran bdd2f5c56 after each of its three runs above, on the same machine. Tidemark's tables had 12.1 million rows, which were all right, and every shard had three copies. Flink has [its best tuning](../flink-peer.md), and discards its output.

| Run | Tidemark, events per CPU second | Flink | Ratio (goal: 10) | Tidemark's seconds | Flink's |
| --- | --- | --- | --- | --- | --- |
| 1 | 895,790 | 81,290 | 11.02 | 4.9 | 47.1 |
| 2 | 888,889 | 91,985 | **9.66** | 4.8 | 41.6 |
| 3 | 934,579 | 86,658 | 10.78 | 4.6 | 44.7 |

The goal holds in the median, and not in each run. Tidemark works through this backlog in under 5 s, so work that its store puts off for longer may not be counted. A longer backlog was not tried.

## Fifteen minutes with a pin

    bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
      --warmup 40 --seconds 900 --pin 600 --samples 0 --retention 60 --patience 240 --kafka-dir /dev/shm

This ran once, on the product's final code (that of 71a3b8fbb), on another machine of family 25. **Its CPUs waited 968 s for their host in the run's 1,087 s,** where the finished runs above waited under 8. It checked 82,936,741 rows at two epochs, 94 audits and 94,117 answers. All were right, every shard had three copies, and no query was refused.

| | |
| --- | --- |
| Start | Ready in 31.5 s, and fresh after 39 s of load |
| CPU | 2.08 s per million events, and 5.2 cores |
| Freshness, ms | p50 248, p99 492, p99.9 844, at worst 1,368. The lag was 263, 260 and 270 by thirds. |
| Queries, ms | p50 2.88, p90 4.73, **p99 18.26**, p99.9 104.6, at worst 308 |
| Memory, GiB | 14.5 before the pin, and 19.7 from its first minute to the end |
| Disk, GiB | 10.3 to 10.8 before the pin, then 13.1 to 13.4 |
| Audits | 1.2 s on average, and 2.9 s at worst |

**The queries missed their limit.** Of 180 windows of 5 s, 114 had a p99 within 10 ms, and the median one had 8.5. Six had over 70 ms, around seconds 250 and 875. The host is the likely cause, but its waits were not sampled by window, so that is not shown. The run was not repeated.

## Not run

The dashboards and the light load were not timed on this code. [Their last runs](main-job-after-0.5.0.md#with-the-dashboards-and-at-a-light-load) are of a0c6345b5.
