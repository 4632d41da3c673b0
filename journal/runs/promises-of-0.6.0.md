# The promises of 0.6.0

**Problem.** This release changes how sources meet, who is left out of a commit, and what windows and indexes store. It adds archives, files and PostgreSQL as a source. Each can break a promise in silence.
So a model that wrote none of the code added 23 promises to the list of 158, and checked records of clients under faults against it. More changes came after runs A to H, so another model repeated the check [on the final code](#on-the-final-code).

**No answer was wrong, and no confirmed write was lost, except those after a restored epoch. One restore could not read its PostgreSQL tables (R190). The limits of time were missed on full CPUs. With CPUs to spare they held in E, but on the final code commits once stood still for 2.8 s after a cut.**

## What the manual promises differently

| Subject | 0.5.0 | Now |
| --- | --- | --- |
| Sources that meet (P50, now P159) | They advance together by record time. | A view shows them within 2 s by arrival, or is refused. That is stronger for answers, and refuses more reads. Offsets may be further apart, and in run A they were, by 37 s. |
| A slow node (P25) | Its work moves. | It is left out, and commits are on two disks meanwhile. |
| A removed gateway's transaction (P43) | It keeps its epoch for 10 minutes. | The same. For a while a node that was stopping was excepted, until b83b07348. |
| Wrong answers (P9, P12, P64, P67) | 28 known issues | None is listed. What no reader could tell from ordinary input has moved to [what is not covered](../../docs/guarantees.md#what-is-not-covered), so those cases now limit the promise. So do Parquet files whose rewrite or damage cannot be seen (P177). |
| Staleness (P3, P54, P58) | 16 known issues | At 543a0068e, seven more: R113, R114, R119, R130, R140, R142 and R144. By 9435c5f25, R144 had gone, and R160, R180, R181 and R200 had come. |
| Epochs in a second | About twelve | Five to twelve |

## The runs

The recorder, `history.py`, is outside this repository, and has its own model of the answers. Its check of P50 gave way to one of P159. Runs A to H had 5 cores for the nodes, Kafka, PostgreSQL and the clients, and shared them with other work.
They had three coordinators of 1 GiB that were also workers, 16 shards and 240 orders a second. Except in A, the nodes had only the first tier of the JIT compiler.

| Run | Commit | Seed | Length | Cores busy | Requests | Clients | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 543a0068e | 6001 | 240 s | 96% | 16,571 | The earlier ones | A wiped disk and an isolation. It ended early, still stale 154 s after that. |
| B | 543a0068e | 6002 | 50 s | 98% | 2,458 | The new ones | None |
| C | 543a0068e | 6003 | 510 s | 96% | 27,471 | The new ones, and writers | 13: a stutter, a narrow and a far link, a wipe beside a half-working node, a lopsided backlog, a crash and a pause of PostgreSQL, kills of one node, the leader and all, an isolation, a wipe, and five leaders in turn |
| D | 3ddf4acb2 | 6004 | 650 s | 94% | 45,586 | All | 21: kills, pauses, one-way and long cuts, resets, a far link, power cuts of one node and all, failing disks, a forgetful majority, a drain, a spike, a backlog, and a pause of PostgreSQL |
| E | 905e476d2 | 6005 | 300 s | 79% | 27,210 | Without large writes, subscriptions and the costly view | 15: a stutter, narrow links, a wipe beside two half-working nodes, kills of one, the leader and all, pauses, cuts, and a crash of PostgreSQL |
| F | d7a41e440 | 6006 | 440 s | 91% | 25,482 | The new ones, writers and backups, with a serving node | 10: a rolling restart, a killed broker, a crash of PostgreSQL, old, slow and damaged disks, a wipe beside a half-working node, a lopsided backlog, and changing cuts |
| G | d7a41e440 | 6007 | Stopped | 100% | | As F, on four workers with groups | It starved F, and was stopped during its first fault. Its record had no wrong answer, but shows little. |
| H | a75b39c62 | 6008 | 170 s | 99% | 6,981 | As F, without the serving node | 4: twice a clock that jumps, and twice a wipe beside two half-working nodes |

Each of 32 forged records for the new checks was noticed. Three forgeries went unnoticed at first. One changed a read that had failed already, and two probably fell into a fault or an unknown outcome, where the checks must allow more. They were tried again on E, the last two in another form.
`EXPLAIN` does not say whether a window is logged. A count of the plans on a node's heap showed that all four of the recorder's are, and that a control is not.

## Broke

The ids are those of the [known issues](../../docs/known-issues.md).

| Rows | Promise | How it BROKE | Known issue |
| --- | --- | --- | --- |
| P128, P170, P172 | A restored cluster is exact at an epoch that was served | In C, the backup's point lay inside a large transaction of PostgreSQL. The original served the earlier rows, but a restore has no earlier versions. So the source's tables gave `57P03` until a new snapshot, which was exact. Since ea21c2c9a a point waits 3 s for the rest, and the error names a time to restore. | R190 |
| P3, P48, P54, P58, P59, P73, P129, P160, P179 | Limits of time | With the cores over 90% busy, tables trailed by up to 24 s without a fault, and commits took up to 4 s to resume. In A and D, five requests had no answer in 90 s, each a large write or one that waited for it. These runs say nothing about CPUs to spare. | B4, B34, R39, R114 |

Backfills of files were refused with `55000` in two ways that the manual allows. In C, a file was moved under one. In D, two files with different rows had the same size and footer, without statistics, and the second was refused as a possible copy. The recorder's files have had statistics since.
In B, a new grant did not count in a transaction that was already open. The manual promises that only of a lost right.

## Held

A row HELD in the cases that were tried, which are often only a part of it. The counts are of C to F together.

| Rows | Subject | Run |
| --- | --- | --- |
| P1, P2, P6, P9 to P24, P26 to P40, P47 | Each event once, one epoch for each query, epochs that rise, returning disks, writes, DDL, large writes, grants, replacements and `max_staleness` | D, and parts in the others |
| P5, P42, P43, P45 | Pins and transactions. The first pin was read for 645 s, through a kill and a power cut of all nodes. | D |
| P3, P54, P55, P58, P129, P160, P179 | Limits of time. Healthy tables trailed by 0.96 s at p99, and 1.5 s at worst. Commits resumed within 2.3 s of a single fault, where the recorder allows 2.5. All was well within 16 s of healing. From 6 s into a stutter or a narrow link, all 128 probes were fresh. | E |
| P25, P161 | No commit was lost when a healthy node was wiped beside one or two that half worked. | C, E, F, H |
| P62 | One wrong clock lost and repeated no event, and epochs rose. | H |
| P63, P118, P128, P130, P170 | Both kinds of backup restore exactly, and a paused restore stands still. | D to F, and the single copy in F |
| P65 to P67, P69, P70, P72 to P75, P78, P142 | Rejected events, Kafka's transactions, upserts, `now()`, failing rows, subscriptions, a view that is behind, and a large sort | D |
| P87, P92 | A serving node's answers and pins | F |
| P94, P96 to P99, P101, P102, P111 to P114 | Event time, window functions and sinks | C to F |
| P159 | Sources in step, in 6,054 reads and sinks' epochs, with one topic's record times an hour old. The greatest skew that was served was 1.8 s, in H. | C to F, H |
| P162 | Logged windows and as-of joins, in 1,094 reads, also under pins and after restores | C to F |
| P163, P164 | 2,691 reads by index, and 1,601 of three kinds of ranking | C to F |
| P165, P166 | 2,608 reads under changing roles and rights, and 524 turns under an advisory lock | C to F |
| P167, P168 | Archives had no hole. 564 reads were of views built after Kafka had deleted their first events, also in restored copies. | C to F |
| P172 to P176 | 3,548 reads of PostgreSQL's tables, over 34,134 small and 75 large transactions, with rollbacks, changed keys, new tables, new snapshots and `wait_for_lsn` | C to F |
| P177, P178, P180 | 781 reads of a source of files, some of which moved, and exports that were loaded again | C to F |

## Not checked

| Rows | NOT CHECKED |
| --- | --- |
| P159 | Stopped and unreachable sources of a join, far brokers, and `skew = 'allow'` |
| P160, P166, P167 | That leaving out takes about 2 s, the locks' timeouts, and an archive's minute: no run went that long without a fault. |
| P162, P163 | Windows that change their form for memory, and large indexes. The windows had at most 30,000 rows, and the indexes 40,000. |
| P169 | An archive's outages, holes and bad files, taking it over, mirrors, and S3 |
| P171, P181 | Owners and privileges beyond those above, the audit log, cursors and pg_dump |
| P176 to P178 | The causes for which a PostgreSQL source stops, and files that change or are compacted |
| P7, P8, P41, P44, P46, P49, P51 to P53, P57, P64, P68, P71, P76, P77, P79 to P86, P88 to P91, P95, P100 | Limits of memory, disks and pins, how soon a cut-off gateway refuses, gaps, bursts, priorities, spikes, and most of serving nodes |
| P103 to P110, P115 to P117, P119 to P127, P131 to P141, P143 to P158 | Functions, formats, damaged backups, upgrades, large clusters, monitoring and secrets |

## On the final code

These runs are of 9435c5f25, with new seeds and the same checks. Each ran once. Only 71a3b8fbb, which changes when a `RESUME` is refused as unreachable, had changed the product by their end.
Each had 4 cores of its own for the nodes, Kafka, PostgreSQL and the clients. The nodes and the load were as above, with only the first tier of the JIT compiler.

**No promise about answers, writes, epochs or pins broke. All three runs missed limits of time, one of them with CPUs to spare.**

| Run | Seed | Length | Cores busy | Events | Requests | Clients | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| I | 8101 | 625 s | 87% | 351,720 | 43,777 | All but the costly view | 27 of the 55 kinds: kills, pauses and cuts, also long, overlapping, of the leader and during a recovery, three with a wipe, a power cut, a failing and a slow disk, a slow node, a stutter, resets, a drain, a spike, a paused broker, and a pause and a crash of PostgreSQL |
| J | 8102 | 220 s | 85% | 163,320 | 16,024 | Without large writes, subscriptions and the costly view | 11: kills of one, the leader and all, two pauses, three cuts, two stutters and a narrow link |
| K | 8103 | 270 s | 89% | 178,464 | 18,515 | As F, with a serving node | 12: twice each a wipe beside one and beside two half-working nodes, a lopsided backlog, an old disk and a killed broker, and once a damaged disk and a crash of PostgreSQL. Power cuts went with some wipes. |

### What held

The rows about answers, writes, epochs and pins under [Held](#held) held again, except that P62 was not tried. The first pin of I was read for 633 s.

| Rows | Compared | I | J | K |
| --- | --- | --- | --- | --- |
| P1, P9 | Reads against the model | 10,102 | 1,476 | 2,557 |
| P111 to P114 | States of sinks | 3,956 | 766 | 1,185 |
| P128, P170 | Reads of a restored point | 283 | 283 | 283 |
| P63 | Reads of a restored single copy | 450 | | 450 |
| P159 | Reads of sources in step | 2,989 | 1,076 | 993 |
| P159 | The greatest skew that was served | 1.6 s | 1.2 s | 1.7 s |
| P160 | Probes beside a node that should be left out, all fresh | 39 | 89 | |
| P162 | Logged windows | 300 | 146 | 202 |
| P163 | Reads by index | 648 | 349 | 446 |
| P164 | Rankings | 394 | 200 | 270 |
| P165 | Reads under changing roles | 580 | 255 | 435 |
| P166 | Turns under a lock | 221 | 118 | 72 |
| P168 | Reads of backfills from the archive | 108 | 59 | 51 |
| P172 to P175 | Reads of PostgreSQL's tables | 932 | 448 | 552 |
| P177 | Reads of files | 185 | 80 | 103 |

In J, healthy tables trailed by 1.87 s at p99 and 1.98 s at worst, which is barely within the limit. E had 0.96 s and 1.5 s, with one more core.
In I, one backfill was refused with `55000`, because a file was moved under it.

### What was missed

| Rows | Run | What happened | Cores busy then | Known issue |
| --- | --- | --- | --- | --- |
| P54 | J | **Commits stood still for 2.8 s after a worker was cut off.** The manual says about a second, and the recorder allows 2.5. | 40%, and 90% just before | B4 has the symptom, but not the likely cause |
| P54 | I | Commits stood still for 2.7 s after the leader was killed. | 90% | B4 |
| P3, P48 | I, K | 120 probes, and five reads of PostgreSQL's tables, were 2 to 3.6 s stale without a fault or during a drain. Nine reads were refused for their `max_staleness`. | 93% or more | B4 |
| P3 | I | Four reads of views got `57P03` during a large write or a burst. | 91% or more | B34 |
| P55, P58 | I, K | After six faults, tables were not yet fresh when the recorder stopped waiting, 4 to 24 s after healing. In these runs it waits only 5 or 3 s once all copies are back. | 91% or more | B4, B34, R39 |

Only the first says something about CPUs to spare. That worker had been paused for 1.9 s, until 4 s before the cut. A worker that returns after a silence of 1 to 4 s may be silent for 2.5 s during the next 20 s (`LENIENT_SILENCE_NANOS`), as in 0.5.0.
That fits the log: the leader gave it up 2.5 s after the cut, and committed 0.2 s later. The manual at that commit does not state this rule. The cause was read from the code, and not reproduced.

### What was not checked

- All under [Not checked](#not-checked), and so the new rules for files that change.
- Wrong clocks (P62), the costly view, and workers in groups.
- A gateway that is cut off after it has announced its stop, which is the case of P43 that b83b07348 mends. No fault aims at it.
- R190 was not met, and is still open.
- Limits of time on idle CPUs, or with the whole JIT compiler.
