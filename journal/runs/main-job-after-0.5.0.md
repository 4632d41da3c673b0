# The main job after 0.5.0

Have the foundations and [the cuts](../pacing-by-cuts.md) added CPU time to the main job? None that three runs of each can show. The medians are 2.32 CPU seconds per million events against 2.22, a ratio of 1.05, and the means 2.28 against 2.27. Equal runs differ by up to 15%, so a cost of a few percent would go unseen.

    bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
      --warmup 40 --seconds 20 --samples 0 --kafka-dir /dev/shm

Release 0.5.0 (cb1196576) and 2d088a81f ran in turn, each under its own benchmark and with a new seed, on a virtual machine with 32 AMD EPYC CPUs (family 25) that ran nothing else. Three nodes had the default of three copies, and no fault was injected. No run polled the number of copies, but all wrote as much to disk. These are all the runs, in their order.

| | 0.5.0 | New | 0.5.0 | New | 0.5.0 | New |
| --- | --- | --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.41 | 2.10 | 2.22 | 2.42 | 2.18 | 2.32 |
| Cores busy | 6.0 | 5.2 | 5.5 | 6.1 | 5.5 | 5.8 |
| Freshness p50, ms | 142 | 131 | 133 | 144 | 135 | 141 |
| Freshness p99, ms | 346 | 270 | 244 | 269 | 279 | 377 |
| Queries' p50, ms | 2.77 | 2.61 | 2.68 | 2.83 | 2.60 | 2.77 |
| Queries' p99, ms | **10.49** | 5.92 | 6.45 | 7.77 | 6.04 | 8.68 |
| Queries' p99.9, ms | 18.3 | 10.5 | 11.2 | 14.9 | 10.8 | 16.1 |
| Most memory, GiB | 14.5 | 14.5 | 14.3 | 14.4 | 14.3 | 14.4 |
| Written, MB/s | 256 | 250 | 250 | 250 | 250 | 250 |
| Fresh after the load began, s | 28 | 10 | 8 | 8 | 8 | 5 |
| The machine's CPUs waited for the host's, s in all | 4.8 | 1.2 | 1.0 | 13.3 | 1.0 | 0.7 |

Each run checked 29.5 million rows, six audits and about 6,000 of the load's answers, and all were right. No query was refused or missed. Only the first run of 0.5.0 missed a limit, that of 10 ms.

The costliest run of each build is the one that waited longest for its host. The last new run has no such excuse for its 377 ms and 8.7 ms. The median p99 of queries is 7.8 ms against 6.5, inside the range of 0.5.0 but worth another look with more runs.

No run of 15 minutes with a pin was made, so these figures are for comparing, and are no headline.

## After the testers' fixes

The same command ran 7de673f2e in turn with 0.5.0, on the same kind of machine. A client asked for the copies in sync every 3 s, and each answer was 768, which is three of every shard. All answers were right, and no query was refused or missed.

| | 0.5.0 | New | 0.5.0 | New | 0.5.0 | New |
| --- | --- | --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.45 | 2.40 | 2.25 | 2.21 | 2.19 | 2.15 |
| Freshness p99, ms | 548 | 365 | 253 | 234 | 307 | 253 |
| Queries' p99, ms | 10.00 | 9.12 | 7.84 | 6.16 | 6.20 | 6.33 |
| Queries' p99.9, ms | 16.7 | 22.1 | 11.5 | 9.8 | 11.4 | 14.5 |
| Fresh after the load began, s | 24 | 14 | 13 | 6 | 8 | 6 |
| The machine's CPUs waited for the host's, s in all | 9.3 | 15.3 | 8.0 | 0.8 | 0.8 | 0.6 |

The ratio of the medians is 0.98 here, and was 1.05 above. Neither is beyond the noise, and the higher p99 of queries did not come back. The manual has this series.

## With the dashboards, and at a light load

These are of a0c6345b5, which has sorted runs and the heap's limit, in turn with 0.5.0 on the same kind of machine. All answers were right, and every shard had three copies. The options were `--rate 2500000 --dashboards 8000 --engine-cores 12` and `--rate 100000 --engine-cores 8`, both with `--warmup 50`.

| | New | 0.5.0 |
| --- | --- | --- |
| Dashboards: CPU seconds per million events | 3.60, 3.43, 3.65 | 4.44, 4.19, 4.23 |
| Their queries' p99, ms | 14.8, 14.7, 14.9 | 16.1, 14.3, 17.3 |
| Light load: cores | 1.9, 1.8, 2.0 | 1.9, 1.9, 1.9 |
| Light load: GiB | 4.4, 4.2, 4.2 | 10.0, 10.0, 9.9 |

So the dashboards took 0.85 of the CPU time, where the goal is 0.75. The light load met its goal for memory, and not that for CPU time.
