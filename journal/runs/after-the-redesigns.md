# The main job and the fraud rules after the redesigns

These runs are of the code with logged windows, sorted runs, steering by prices, leaving out and rankings without lockstep. Each was on an otherwise idle machine with 32 virtual CPUs, with every answer right and three copies of each shard.

## The main job

The command is that of [the manual](../../docs/performance.md#the-main-job). Runs took turns with release 0.5.0.

| Build | CPU s per million events | Freshness p99, ms | Queries' p99, ms |
| --- | --- | --- | --- |
| 7aba83b08 | 2.29, none, 2.58 | 258, none, 315 | 8.4, none, 8.5 |
| 0.5.0 | 2.43, 2.10, 2.12 | 384, 260, 276 | 9.7, 6.0, 6.4 |

The second run of 7aba83b08 ended after its load with an exception of the benchmark's own call of `taskset`, so it has no figures and no check. The likely cause is a thread that ended meanwhile. In the third, the CPUs waited 33 s for their host, against 4 s at most in the others.

A second series had the testers' fixes and [the heap that follows the load](../heap-limit.md). Its host was disturbed during the first three runs.

| Build, in the order of the runs | CPUs waited for the host, s | Fresh after, s | CPU s per million events | Freshness p99, ms | Queries' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 307 | Never | 2.34 | 15,495 | 65 |
| a0c6345b5 | 183 | 49 | 2.18 | 5,039 | 44 |
| 0.5.0 | 83 | 28 | 2.29 | 381 | 9.1 |
| a0c6345b5 | 0.4 | 9 | 2.17 | 260 | 7.8 |
| 0.5.0 | 0.5 | 7 | 2.17 | 323 | 6.7 |
| a0c6345b5 | 1.2 | 10 | 2.50 | 346 | 9.2 |

Neither series shows a gain. On a calm host the new builds took 2.17 to 2.50 s and 0.5.0 took 2.10 to 2.43, and their queries' p99 was 7.8 to 9.2 ms against 6.0 to 9.7. So a cost of some percent cannot be ruled out.

## The fraud rules

    bin/tidemark bench fraud --rate 2500000 --engine-cores 12 --connections 8000 \
      --warmup 80 --seconds 30 --patience 120 --kafka-dir /dev/shm

One run of 7aba83b08 **missed its limits**. It took in the full load on 10.4 cores, where 0.5.0 had needed 11 for half of it. But the tables trailed by 1.5 to 2.2 s, the rules' staleness had a p99 of 3.1 s, and queries one of 16 ms. `country_hops` could be read in 23 of 121 samples, and `buyer_bursts` in 116. The leaders spent 1.0, 1.6 and 1.2 µs a row on the count, the two `lag` and the as-of join. The nodes wrote 632 MB a second, against 250 for the main job alone.

## Queries through a killed leader

Before these redesigns, a56aeccbf ran in turn with 0.5.0:

    bin/tidemark bench failover --engine-cores 8 --rate 2500000 --connections 8000 --samples 0 \
      --kafka-dir /dev/shm --warmup 40 --seconds 35 --every 40 --away 6 --fault KILL@leader

| Build | Queries' p99, ms | Freshness p99, s | CPU s per million events |
| --- | --- | --- | --- |
| a56aeccbf | 304, 547, 142 | 1.6, 2.8, 2.6 | 2.71, 2.88, 2.77 |
| 0.5.0 | 176, 40, 79 | 7.7, 1.5, 2.8 | 3.04, 2.65, 2.78 |

Neither refused a query. Reads of the joined view probably wait at [the gate](../sources-meet-by-arrival.md) while a new leader takes its first cuts. That is not traced.

## The fault checker on a busy machine

At a load of 70 to 230, two of its runs broke the limit of 2 s of freshness, with every answer right. One of them did so again by itself, at a load of about 100, by 0.04 s. In two of these three failures a killed node had returned some seconds before, and epochs of a few hundred events took 1 to 1.6 s. In the third, even empty epochs took a second, before any fault. So cold code on starved CPUs is the likely cause, but that is not shown, and the same runs had passed on a busy machine before these redesigns. All passed on an idle machine, at a0c6345b5.
