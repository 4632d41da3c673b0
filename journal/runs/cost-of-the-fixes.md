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

A later series had commit 34ad157b:

| Run | Build | CPU seconds per million events | Freshness, p99 | Queries, p99 | CPUs' wait for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 3.95 | 454 ms | 6.81 ms | 50 s |
| 2 | 34ad157b | 3.34 | 282 ms | 4.98 ms | 0 s |
| 3 | 0.2.0 | 3.89 | 418 ms | 7.33 ms | 28 s |
| 4 | 34ad157b | 3.43 | 321 ms | 5.01 ms | 1 s |
| 5 | 0.2.0 | 3.39 | 271 ms | 4.92 ms | 1 s |
| 6 | 34ad157b | 3.49 | 357 ms | 5.16 ms | 3 s |

Again all answers were right. This time the host was short of CPU in two of the release's runs, so the better medians are no gain.
Beside the release's quiet run, the new build takes between 1% less and 3% more CPU time, and its freshness is 11 to 86 ms worse.

Commit 073561df also has [every worker note each commit](../bugs/L5-mixed-histories.md) before it is served:

| Run | Build | CPU seconds per million events | Freshness, p99 | Queries, p99 | CPUs' wait for the host |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.2.0 | 3.43 | 305 ms | 5.38 ms | 1 s |
| 2 | 073561df | 3.82 | 375 ms | 5.56 ms | 7 s |
| 3 | 0.2.0 | 3.76 | 464 ms | 7.68 ms | 61 s |
| 4 | 073561df | 3.33 | 283 ms | 5.08 ms | 1 s |
| 5 | 0.2.0 | 3.42 | 259 ms | 5.25 ms | 1 s |
| 6 | 073561df | 3.50 | 352 ms | 4.99 ms | 0 s |

All answers were right. The medians differ by 2% more CPU time, 47 ms worse freshness and 0.3 ms better latency, and each lies within or below the release's range.

Recovery ran in the same way, with two kills in each run:

```sh
bin/tidemark bench failover --fault KILL --rate 100000 --keys 1000000 --warmup 10 --seconds 65 --every 20 --samples 0
```

| Build | Commits stalled, ms |
| --- | --- |
| 0.2.0 | 550, 523; 575, 573; 538, 616 |
| 514f74fe | 634, 904; 503, 635; 638, 625 |
| 0.2.0, again | 593, 745; 522, 671; 550, 844 |
| 583ff7eb | 579, 618; 519, 615; 555, 939 |
| 0.2.0, a third time | 571, 539; 535, 602; 493, 582 |
| 86ce8168 | 783, 961; 528, 591; 457, 685 |

By the median, that is about 70 ms more in the first pair of rows, 35 ms less in the second, and 80 ms more in the third. [A spike of queries](../bugs/B2-spike-makes-tables-stale.md) has its own runs.

Later commits, writes, replacements, restarts and the first read of a compacted topic were not measured. Each [bug's page](../bugs/README.md) names the cost that is known from its design.
