# What the fixes cost

Release 0.2.0 and commit 30dee62e ran the main job in turn, three times each, on a virtual machine with 32 AMD EPYC cores.

```sh
bin/tidemark bench marrowgate --rate 1500000 --engine-cores 8 --connections 4800 --warmup 30 --seconds 15 --samples 0
```

| Run | Build | CPU seconds per million events | Freshness, p99 | Queries, p99 | CPUs' wait for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 3.47 | 304 ms | 5.53 ms | 3 s |
| 2 | 30dee62e | 3.87 | 474 ms | 8.50 ms | 43 s |
| 3 | 0.2.0 | 3.20 | 308 ms | 4.94 ms | 2 s |
| 4 | 30dee62e | 3.20 | 270 ms | 4.88 ms | 1 s |
| 5 | 0.2.0 | 3.22 | 278 ms | 4.61 ms | 1 s |
| 6 | 30dee62e | 3.40 | 382 ms | 6.63 ms | 113 s |

All six kept up, and all their answers were right. The new build's medians are worse: by 6% in CPU time, 26% in freshness and 34% in latency.
Its two worse runs are also the two in which the host was short of CPU, and its quiet run equals the release. So these runs neither show a cost nor rule one out.

Recovery ran in the same way, with two kills in each run:

```sh
bin/tidemark bench failover --fault KILL --rate 100000 --keys 1000000 --warmup 10 --seconds 65 --every 20 --samples 0
```

| Build | Commits stalled, ms |
| --- | --- |
| 0.2.0 | 550, 523; 575, 573; 538, 616 |
| 514f74fe | 634, 904; 503, 635; 638, 625 |

That is about 70 ms more by the median. [A spike of queries](bug-B2-spike-makes-tables-stale.md) has its own runs.

Later commits, writes, replacements and restarts were not measured. Each [bug's page](bugs.md) names the cost that is known from its design.
