# Giving Flink its best chance

**Problem.** A speed claim against Flink means something only if Flink's own experts would accept the setup.

**Today.** Flink runs SQL that is rewritten in its favour, with the best settings that we found: state on the heap, and no mini-batches for
the main job. `bin/tidemark bench flink` and `bench nexmark --flink` fill Kafka first, and then let each engine work through that backlog on
the same CPUs. Each engine first runs the job for 10 to 30 seconds and throws it away. The figure is events per CPU second of the engine's
processes. [Performance](../docs/performance.md) has the current ratios, and this page has the tuning and the earlier runs.

Flink 2.2.1 checkpoints every second to local files and discards its output, so **its answers are not
checked**. Tidemark stores three fsynced replicas of every table, which are then checked. Neither
answers queries, and neither pays for compaction that is still owed at the end.

## The main job

`benchmarks/flink/scripts/marrowgate-rewritten.sql` lists what is rewritten in Flink's favour. It even leaves out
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
time of the rewritten SQL. The RocksDB result is far worse than the 43,000 events per CPU second of an earlier, shorter trial, and its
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

No mini-batches is the default, by a narrow margin. Of three later runs, the first gave 3.96 and the others 5.89 and 5.64. The back office
beside it was slowest in that run too. We suspect the first touch of a new virtual machine's memory, but took no profile there.

## Nexmark

Flink runs with two phases and mini-batches of 50,000. One phase with batches of 4,000 was no better on q4, q9 and q16.

### The first comparison: 1.67

These are single runs of 5 million events on 8 cores at 4517b0c. Each figure is the ratio to Flink's better run.

| q4 | q5 | q6 | q7 | q8 | q9 | q11 | q15 | q16 | q17 | q18 | q19 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2.52 | 1.32 | 1.93 | 2.29 | 1.17 | cut off | 2.52 | 1.81 | 1.23 | 2.43 | 1.16 | 1.03 |

### After [storing fewer bytes](fewer-stored-bytes.md), with 15 seconds of warm-up

Commit c11ff42 ran 10 million events on 4 cores, five runs at a time on a 32-core AMD EPYC. Each run has a new cluster and
a new seed. Figures are thousands of events per CPU second, Tidemark's and then Flink's.

| query | beside Flink with the changelog | beside Flink on the heap alone | the lower ratio |
| --- | --- | --- | --- |
| q4 | 287 / 123 | 258 / 92 | 2.33 |
| q5 | 496 / 193 | 447 / 164 | 2.57 |
| q6 | 215 / 114 | 352 / 82 | 1.89 |
| q7 | 864 / 136 | 914 / 123 | 6.35 |
| q8 | 89 / 79 | 111 / 82; 111 / 80 without mini-batches | 1.12 |
| q9 | 131 / 91 | 110 / 66 | 1.44 |
| q11 | 455 / 120 | 529 / 179 | 2.95 |
| q15 | 717 / 307 | 631 / 315 | 2.01 |
| q16 | 328 / 148 | 326 / 127 | 2.21 |
| q17 | 696 / 239 | 738 / 235 | 2.91 |
| q18 | 292 / 149 | 250 / 122 | 1.95 |
| q19 | 267 / 122 | 280 / 99 | 2.19 |

The geometric mean is 2.27. With 30 seconds of warm-up, four runs at a time, and five times the events for q8, it is 2.94.

### Why it is not 3

Profiles of warm-up and run together, on 4 or 6 cores with 8 or 15 seconds of warm-up, in percent of all nodes' CPU time:

| query | compiler | reading Kafka, and all before the exchange | the leader's operators and puts | followers' puts | log and compaction |
| --- | --- | --- | --- | --- | --- |
| q4 | 35 | 21 | 14 | 6 | 5 |
| q5 | 39 | 23 | 7 | 6 | 6 |
| q8 | 44 | 12 | 6 | 6 | 4 |
| q9 | 19 | 11 | 19 | 14 | 13 |
| q16 | 25 | 18 | 25 | 8 | 4 |
| q19 | 8 | 26 | 13 | 12 | 11 |

- Each of three processes compiles the same code, and a run of 10 million events lasts only 4 to 15 seconds.
  With 60 seconds of warm-up on both sides, q5 did 1,011,000 against 291,000 (3.48, not 2.37) and then q16 788,000 against 171,000 (4.61, not 2.19).
  That was one cluster on another machine of the same kind, and the other ten queries were not run so.
- q9 must keep every bid, because a later auction may have the same id and other dates. Clearing new pages for those
  rows is 14% of its time.
- Flink's windows in q5, q7, q8 and q11 emit once and forget. Ours stay, so that late events correct them. Flink's q5 and q7
  also keep one row where several tie.
- No other design was built after these profiles, in which no operator exceeds a quarter.

### With a warm-up of the nodes, panes and cheaper ordered keys

Each query ran once at commit e1498f2e, with 10 million events, 4 engine cores and 30 seconds of warm-up. Four ran at a time on a
32-core AMD EPYC (family 25). q8 had 50 million events, and Flink's state on the heap. Each table was right. q6, q11, q15 and q17 were not run.

| thousand events per CPU second | q4 | q5 | q7 | q8 | q9 | q16 | q18 | q19 | geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 418 | 488 | 1,001 | 228 | 161 | 273 | 283 | 269 | |
| Flink | 87 | 110 | 98 | 71 | 70 | 116 | 133 | 127 | |
| ratio | 4.78 | 4.45 | 10.19 | 3.20 | 2.29 | 2.36 | 2.12 | 2.12 | 3.38 |
| ratio of release 0.1.0, on another machine | 4.24 | 2.37 | 8.40 | 1.87 | 1.90 | 2.19 | 2.34 | 2.27 | 2.77 |

The goal of 5 is **missed**. q9, q18 and q19 store 60 to 160 bytes of each event in three replicas and their logs, while Flink keeps one copy on its heap and discards its output.
q16 adds each event to up to four distinct sets. In profiles of q5, q6 and q11, operators and followers took 25 to 36% of what the compiler left, and reading Kafka a fifth.
Faster operators alone therefore cannot close the gap.

## The back office

`benchmarks/flink/scripts/backoffice.sql` lists what is rewritten in Flink's favour. Every run that was started:

| the main job's events; cores | Tidemark | Flink | its state | its checkpoints / seconds |
| --- | --- | --- | --- | --- |
| 5 million; 5 | 169,100 | 27,000 | heap | 18 / 47 |
| the same backlog | | stopped unfinished after 4 minutes | RocksDB | one took 168 s |
| 8 million; 8; three runs | 99,600 to 198,900 | 21,600 to 27,000 | heap | 18 to 20 / 48 to 60 |
| 20 million; 5; profiled | 200,600 | stopped with its 15 GiB full, after 88 s of full collections | heap | one took 25 s |
| 100 million; 7 | stopped: Kafka and three nodes had nearly filled a machine with 32 GiB and 24 GB of disk | not reached | | |
| 100 million; 5; 10 GiB a node | 173,500 | not run | | |

The catalog and the payments come on top: 22.1 and 19.8 million in the last run, where 4517b0c did 105,700. Two things flatter these figures.
Short histories have few payments, since those follow their orders by up to a minute. And filling Kafka with 100 million
events took five minutes, so payments were already expiring from `card_velocity`, which was empty when it was checked. The smaller runs checked it with rows.

### Against release 0.1.0

The goal is half of the release's CPU time for each event, and it is **missed**. Both commits ran at the same time, each on its own 4 engine cores of a very busy
machine, and swapped cores between pairs. Each had 4 million events of the main job, 800,000 keys, nodes of 4 GiB and 15 s of warm-up. All tables were right.

| CPU seconds for 4.93 million events | pair 1 | pair 2 | pair 3 |
| --- | --- | --- | --- |
| release 0.1.0 | 106.1 | 89.8 | 107.2 |
| commit 5528e135 | 71.0 | 64.5 | 61.4 |
| ratio | 0.67 | 0.72 | 0.57 |

A profile from before the cheaper ordered keys is flat: the leader's operators and puts take 31%, followers 17%, the collector 13% in heaps of 1 GiB, the compiler 9% and reading Kafka 8%.
The catalog is stored four times: as the source, in each of two joins, and as the ranking's losers. Sharing the joins' copy is the next saving, and was not built.

## Wrong guesses

- We took mini-batches for a certain gain. With heap state and keys that seldom repeat they are none.
- The changelog gives up on an upload after one second, which a busy disk exceeds. That failed a run,
  so the limit is now a minute.
- We expected the new operators to give well over 3 on Nexmark, from runs in which one cluster took all queries in turn. There q17 did
  1,667,000 as the tenth query, but about 700,000 as the first in the runs above. Flink gets a new process for each query, so only the latter compares.
