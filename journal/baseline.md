# The baseline, and progress against it

**Problem.** The goal is 2.5 million events and 50,000 queries a second on 8 cores. Machines differ too much for a single figure to show
progress, so each step needs a fixed commit to run against, in turn and on the same machine.

**Today.** Changes are compared with release 0.3.0 and the baseline, and [Performance](../docs/performance.md) has the method and the current figures.
The baseline is commit 10dff1a. It is the first on which the benchmark ran the main job from Kafka,
on three processes, with every answer right.

The runs on this page show three things. The baseline took 5 to 6.6 CPU seconds per million events at the full load, and did not keep up on
8 cores. Commit 39c005e, shortly before the release, took 36% less on one machine. And one commit can take half as much again on one machine as on another of the same
kind, so only runs in turn can be compared. Every run here is a short run of `bin/tidemark bench marrowgate`.

## The first run

32 cores shared with other heavy work, the engine not confined, 512 connections, 30 s after 15 s of warm-up.

| events/s | queries/s | freshness p99 | latency p99 | CPU s per million events | rows right |
| --- | --- | --- | --- | --- | --- |
| 999,959 | 20,000 | 966 ms | 58 ms, a miss: the target is 10 | 7.38 | 31.9M |

## The full load on 8 cores

An idle 32-core AMD EPYC machine, the two commits in turn. Offered: 2.5M events and 50,000 queries a second, on 8 engine
cores with 8,000 connections, for 20 s after 30 s of warm-up. Neither commit kept up, so all six runs are misses.

| commit | run | events/s | CPU s per million | queries |
| --- | --- | --- | --- | --- |
| baseline | 1 | 1.58M | 5.02 | some missed |
| baseline | 2 | 1.20M | 6.63 | some missed |
| baseline | 3 | 1.32M | 6.02 | some missed |
| 14350ff | 1 | 1.43M | 5.53 | not all answered |
| 14350ff | 2 | 1.92M | 4.14 | all answered, p99 295 ms |
| 14350ff | 3 | 1.99M | 3.99 | all answered, p99 391 ms |

The medians are 1.32M and 1.92M events a second, but the ranges overlap. The goal allows 3.2 CPU seconds per million.

## The full load on 16 cores

The same kind of machine, the two commits in turn.

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 16 --connections 8000 \
  --warmup 30 --seconds 25 --samples 0 --kafka-dir /dev/shm
```

All six runs kept up, answered 50,000 queries a second and had every checked answer right. All six missed the latency
target, a p99 within 10 ms.

| commit | run | events/s | CPU s per million | freshness p99, ms | latency p50 / p99, ms | written, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 1 | 2,489,255 | 5.80 | 1,336 | 5.4 / 52.7 | 356 |
| baseline | 2 | 2,512,935 | 5.53 | 764 | 4.5 / 35.0 | 328 |
| baseline | 3 | 2,493,779 | 5.31 | 698 | 3.1 / 28.3 | 321 |
| 521e232 | 1 | 2,511,750 | 4.43 | 502 | 2.1 / 16.9 | 274 |
| 521e232 | 2 | 2,492,192 | 4.58 | 448 | 2.2 / 15.5 | 275 |
| 521e232 | 3 | 2,513,112 | 4.38 | 436 | 2.1 / 14.7 | 275 |

The median CPU time fell by 20%, from 5.53 to 4.43, and the ranges do not overlap. Two things did not improve: the nodes'
folders ended at 3.9 GiB against 2.9 to 3.3, and a run's slowest audit took 3.6 to 4.7 s against 2.9 to 3.5.

## Two fifths of the load on 8 cores

The same kind of machine, the two commits in turn.

```sh
bin/tidemark bench marrowgate --rate 1000000 --engine-cores 8 --connections 8000 \
  --warmup 20 --seconds 20 --samples 0 --kafka-dir /dev/shm
```

All six runs kept up, answered 20,000 queries a second and had every checked answer right. All six missed the latency
target.

| commit | run | events/s | CPU s per million | freshness p99, ms | latency p50 / p99, ms | written, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 1 | 993,238 | 6.44 | 563 | 2.9 / 45.1 | 151 |
| baseline | 2 | 1,004,213 | 6.34 | 540 | 3.1 / 45.7 | 150 |
| baseline | 3 | 1,002,504 | 5.86 | 491 | 2.9 / 36.6 | 150 |
| bf9577b | 1 | 1,004,812 | 5.96 | 500 | 2.5 / 20.8 | 144 |
| bf9577b | 2 | 994,011 | 5.29 | 429 | 2.2 / 15.8 | 143 |
| bf9577b | 3 | 1,003,534 | 5.24 | 416 | 2.1 / 14.9 | 144 |

The median CPU time fell by 17%, from 6.34 to 5.29, but the ranges overlap. The median latency p99 fell from 45 to 16 ms,
and those ranges do not.

Each commit runs its own copy of the benchmark, and the runs are not quite alike. The baseline's took about 30 s longer
in all, and ended with 18.8 to 19.8M rows against 15.8 to 15.9M. The cause was not looked into.

## Where the time goes

A CPU profile from the time of d646874, at 1.5M events and 30,000 queries a second, on 8 busy cores.

| work | share |
| --- | --- |
| Lanes | 48.5%: stages 17.6, reading and combining 16.0, applying followers' deltas 13.9 |
| Gateway threads | 19.2%, a third of it in the send system call |
| Compaction | 9.7% |
| Epoch confirmation and heartbeats | 5.9% |
| JIT compiler | 5.3% |
| Scans | 4.6% |

## Two machines that disagree

Commit 39c005e takes 2.16 CPU seconds per million events on one 32-core EPYC machine, and 3.15 to 3.66 on another, where it does not
keep up. We first feared a regression in the last commits, and the 15-minute run on the first machine ruled that out. The kernels differ (7.3 and 6.18),
and so may the processors' generations and their neighbours. We did not profile on the second. Only the comparison in turn on one machine says what the code gained: 36% less CPU time
at the median, with all queries answered.

## Where the halving stands

The next goal was half of release 0.1.0's CPU time for each event. These runs had the full load on 8 cores of an EPYC of family 25, for 20 s after 40 s of warm-up,
with clients that retry.

Commit 0da04814 and release 0.1.0 (`--node-build`) ran in turn, three times each, with new seeds. Every table was right in every run, at 29 to 30
million rows. The host was short of CPUs in the release's first run and in the third of 0da04814.

| | 0da04814 | release 0.1.0 |
| --- | --- | --- |
| ready after, s | 22, 23, 23 | 8, 7, 7 |
| fresh after, s of load (goal: 10) | **23, 19, 54** | never |
| million events a second | 2.50, 2.51, 2.55 | 1.22, 2.65, 2.41 |
| queries answered a second | all 50,000 | 0, 0, 95 |
| refusals since the start | none | 3.6, 4.8, 4.2 million |
| freshness p50, ms | 232, 183, 898 | 43,199, 17,455, 18,319 |
| freshness p99, ms | **680, 491, 2,037** | 47,039, 19,647, 19,727 |
| latency p50, ms | 2.4, 2.2, 3.3 | missed |
| latency p99, ms | **25, 22, 93** | missed |
| latency p99.9, ms (goal: 10) | **59, 32, 164** | missed |
| slowest audit, s | **2.9, 2.3, 3.6** | 9.2, none ran, none ran |
| CPU seconds per million events | 3.01, 2.90, 3.05 | 6.40, 2.96, 3.27 |
| memory at most, GiB | 14.8, 14.7, 15.1 | 11.4, 14.0, 13.9 |

The release answered almost no queries there, so its CPU time covers less work. For a fairer pair, each ran once more at the full
load on 8 cores of an otherwise idle EPYC of family 26, where a random read of 1 GiB took 445 to 598 ns. The release had its own best
conditions: root, no retries, and 55 s of warm-up instead of 40.

| | CPU s per million events | fresh after | freshness p99 | latency p99 | slowest audit |
| --- | --- | --- | --- | --- | --- |
| d15f5335 | 2.81 | 37 s | 429 ms | 25 ms | 1.6 s |
| 0.1.0 | 3.33 | never; 20 s behind | 18.7 s | 77 ms | 12.2 s |

Both answered every query in the measured seconds, and all answers were right. That is 0.84 of the release's CPU time in one pair, against a goal of
0.5. The parts had promised more: 0.54 to 0.63 for the write path, and 0.87 for a query. What shorter epochs, two more stages and the new reader
give back was [profiled later](main-job-cpu.md).

[The runs after that profile's changes](#superseded-series) took 0.81 of the release's CPU time.

### A series on a disturbed host

Commit acf44c61 and the release ran in turn with the manual's command. The host was short of CPUs during the second run of each, and less so during the release's third.

| | acf44c61 | release 0.1.0 |
| --- | --- | --- |
| CPU seconds per million events | 2.67, 3.07, 2.43 | 4.43, 24.14, 3.82 |
| Million events a second | 2.51, 2.33, 2.50 | 1.77, 0.20, 2.04 |
| Thousand queries a second | 50, 50, 50 | 50, 2, 15 |
| Fresh after, s | 9, never, 7 | never |
| Freshness p99, ms | 349, 5,039, 310 | over 25,000 |
| Queries' p99, ms | 6.4, 26, 6.5 | 90, missed, missed |

The ratio of the medians is 0.60, and we were about to publish it. A second series on a quiet host gave 0.81. This build's cost hardly moves between series, while the release's
ranges from 3.3 to 5.2 on quiet hosts. The freshness p99 rose from series to series: 310 to 349 ms here, 407 to 430 at f8721752, and 549 to 694 at 53718105. Each had another
machine and the commits were not run in turn, so a regression from the fixes between them is neither shown nor ruled out.

## Superseded series

These stood in the manual until [newer runs](runs/performance-up-to-0.5.0.md#against-earlier-releases) replaced them. They used the same command, and the slow machine is an EPYC of family 25.
Figures in bold missed their goal.

On the slow machine, the build 58c0ce24 ran in turn with release 0.3.0. All runs held the full load, and refused nothing.

| Three runs each | 58c0ce24 | Release 0.3.0 |
| --- | --- | --- |
| CPU seconds per million events | 2.28, 2.45, 2.14 | 2.73, 2.89, 2.86 |
| Ratio of the medians (goal: 0.6) | **0.80** | |
| Cores busy | 5.7, 6.1, 5.3 | 6.8, 7.2, 7.2 |
| Fresh after, s | 6, 10, 0 | **25, 15, 14** |
| Freshness p99, ms | **249, 276, 243** | **556, 637, 542** |
| Queries' p99, ms | **6.3, 7.4, 6.0** | **7.1, 7.4, 7.3** |
| Queries' p99.9, ms | **10.1, 14.3**, 9.9 | **11.3, 14.7, 15.1** |
| Slowest audit, s | 1.1, 1.6, 0.9 | 1.6, **2.4, 2.5** |
| Disk at the end, GiB | 5.3, 5.3, 5.3 | 4.9, 4.8, 4.9 |
| Written to disk, MB/s | 250, 249, 251 | 231, 229, 229 |

On the same kind of machine, a build from before release 0.3.0 ran in turn with release 0.1.0, and on another occasion with the baseline, the first build that ran the job. Those got `--node-build` and
`--no-retry --privileged`, because they answer almost no queries of clients that retry. Neither ever caught up with its cold start.

| Three runs each | That build | Release 0.1.0 | That build | Baseline |
| --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.63, 2.77, 2.73 | 5.24, 3.28, 3.39 | 2.70, 2.64, 2.59 | 6.69, 4.29, 4.28 |
| Ratio of the medians (goal: 0.5 of the release) | **0.81** | | 0.62 | |
| Million events a second | 2.50, 2.50, 2.50 | 1.51, 2.42, 2.34 | 2.50, 2.49, 2.50 | 1.18, 1.86, 1.86 |
| Thousand queries a second | 50, 50, 50 | 50, 50, 50 | 50, 50, 50 | 1, 10, 24 |
| Fresh after, s | 9, **13, 17** | never | **17**, 8, 5 | never |
| Freshness p99, ms | **549, 694, 556** | over 22,000 | **430, 429, 407** | over 26,000 |
| Queries' p99, ms | **6.5, 6.3, 6.7** | 91, 65, 52 | **6.5, 6.3, 6.1** | missed |
| Queries' p99.9, ms | **12, 11, 21** | 140, 88, 75 | 10, **14**, 9 | missed |
| Slowest audit, s | 1.8, 1.6, **2.1** | 12.6, 15.2, 14.8 | **2.02**, 1.8, 1.7 | 6.8, 7.2, 7.3 |
