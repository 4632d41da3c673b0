# Giving Flink its best chance

## The problem

A speed claim against Flink means something only if Flink's own experts would accept the setup.
`bin/tidemark bench flink` and `bench nexmark --flink` fill Kafka first, and then let each engine
work through that backlog on the same CPUs. Each first runs the job for up to 10 seconds and throws
it away. The figure is events per CPU second of the engine's processes.

Flink 2.2.1 checkpoints every second to local files and discards its output, so **its answers are not
checked**. Tidemark stores three fsynced copies of every table, which are then checked. Neither
answers queries, and neither pays for compaction that is still owed at the end.

## The main job

`peer/scripts/marrowgate-rewritten.sql` lists what is rewritten in Flink's favour. It even leaves out
`top_sellers`. Each row below is one run of 12 million events on 4 cores, with a `--tuning` that
departs from the first row. The machine, a 32-core AMD EPYC, was very busy (load 100 to 170), so
differences under a tenth mean nothing.

| Flink | events per CPU second | checkpoints / seconds |
| --- | --- | --- |
| heap state with the changelog, one phase, mini-batches of 4,000, the parallel collector | 67,900 | 83 / 83 |
| mini-batches of 50,000 | 67,800 | 88 / 100 |
| mini-batches of 1,000 | 72,100 | 114 / 114 |
| no mini-batches | 80,000 | 96 / 98 |
| two phases, mini-batches of 50,000 | 61,600 | 66 / 78 |
| no buffer debloating | 71,200 | 120 / 126 |
| heap state without the changelog | 52,200 | 19 / 73 |
| G1 | 46,700 | 132 / 132 |
| RocksDB, mini-batches of 50,000 | stopped unfinished after 1,090 CPU seconds, warm-up included | |
| ZGC | lost its heartbeat while the machine was out of memory | |

The SQL as written was run only over 300,000 events with no warm-up, where it took 2.5 times the CPU
time of the rewritten SQL. The RocksDB result is far worse than the starting design's 43,000, and its
cause was not found, so it should not be quoted as RocksDB's best.

The two leading setups then ran in turn at 4517b0c, over 30 million events on 8 cores. That machine
was of the same kind, and ran only the Nexmark comparison below, on other cores.

| run | Tidemark | Flink | its mini-batches | ratio |
| --- | --- | --- | --- | --- |
| 1 | 221,400 | 76,200 | 4,000 | 2.91 |
| 2 | 353,500 | 87,300 | none | 4.05 |
| 3 | 379,900 | cut off by the run's time limit | 4,000 | |
| 4 | 343,100 | 86,700 | none | 3.96 |
| 5 | 304,700 | 90,800 | 4,000 | 3.36 |
| 6 | 385,100 | 92,600 | none | 4.16 |

No mini-batches is the default, by a narrow margin.

## Nexmark

These are single runs of 5 million events on 8 cores, with two phases and mini-batches of 50,000. One
phase with batches of 4,000 was tried on q4, q9 and q16 on the busy machine, and was no better. The
changelog is the default because heap state alone missed up to half its checkpoints there.

| query | Tidemark | Flink, changelog | Flink, heap alone | ratio to the better |
| --- | --- | --- | --- | --- |
| q4 | 253,800 | 100,700 | 92,600 | 2.52 |
| q5 | 230,300 | 139,300 | 174,700 | 1.32 |
| q6 | 194,000 | 100,600 | 97,200 | 1.93 |
| q7 | 312,300 | 136,300 | cut off | 2.29 |
| q8 | 40,800 | 27,700 | 34,900 | 1.17 |
| q9 | 59,300 | cut off | cut off | |
| q11 | 388,800 | 101,100 | 154,100 | 2.52 |
| q15 | 415,900 | 228,900 | 230,300 | 1.81 |
| q16 | 163,200 | 125,600 | 132,100 | 1.23 |
| q17 | 416,700 | 171,500 | 165,600 | 2.43 |
| q18 | 160,400 | 123,400 | 138,600 | 1.16 |
| q19 | 117,500 | 113,700 | 108,800 | 1.03 |

The geometric mean of the eleven ratios is 1.67. On the busy machine q9 gave 99,000 against 68,600.

These runs are too short, at 2 to 13 seconds. Each cluster ran only two queries, and q17 reached
1,415,000 on the busy machine as a cluster's seventeenth query, so compiling is probably a large part of
these costs, for both engines. Flink's q5 and q7 keep one row where several tie.

## What the comparison changed

A top-N over a stream stored all its input. Keeping only the leaders (37e5b8a) took q7 from 142,000 to
301,000, q9 from 53,000 to 91,000, q18 from 117,000 to 209,000 and q19 from 114,000 to 122,000, on the
busy machine and with a longer warm-up afterwards. Joins still store every bid, in three copies.

## Wrong guesses

- We took mini-batches for a certain gain. With heap state and keys that seldom repeat they are none.
- The changelog gives up on an upload after one second, which a busy disk exceeds. That failed a run,
  so the limit is now a minute.

## The back office

It has no script for Flink. Tidemark alone, at 4517b0c on 12 cores of the busy machine with 10 GiB a
node, took in 100 million events of the main job, 22.1 million of the catalog and 19.8 million
payments in 203 seconds. That is 105,700 events per CPU second, and all nine tables were right.
