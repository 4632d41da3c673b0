# The promises of 0.5.0

**Problem.** This release fixes many bugs, and a fix can break a promise elsewhere. So a model that wrote none of the code checked commit 9f520995
against a list of 158 promises, which was drawn from [the first five](../weaker-promises.md) and the manual of 0.4.0. More fixes came after that commit, and [a last record](#a-last-record) followed them.

**No answer was wrong, and no confirmed write was lost, except those after a restored epoch. Some limits of time were missed.**

## The runs

All began with three nodes, and had the same 8 cores. `history.py` and `probes.py` are outside this repository. The first records clients, and checks them against its own model of the answers.

| Run | Command | Length | Cores busy | Faults | Requests | Result |
| --- | --- | --- | --- | --- | --- | --- |
| A | `history.py --seed 2209 --seconds 720 --faults all --rate 1000 --rest 1.5` | Stopped after 65 s | 90% | A long kill | 12,476 | It was stopped for its load, before its record was checked. No answer was wrong. 416 of 571 probes trailed by 2 to 3.9 s, 171 requests got `57P03` without a fault, and the stop cut off 36. |
| B | `history.py --seed 2210 --seconds 670 --faults all --rate 400 --pace 4 --shards 16 --big-rows 60000 --rest 2` | 680 s | 80% | 32 | 67,947 | 180,037 checks over 517,648 events and 321,823 sink records. It failed on the limits below. |
| C | `bin/tidemark check local --dir DIR --faults 8 --changes --sinks --rate 2000`, seed 58169929 | 295 s | 85% | 8 | 96,473 | Exit status 1. It broke *Allowed errors*, *Freshness* and *Planned changes*, all by staleness, and kept its other 19 promises. |
| D | Single tries without load: 12 by script, one follow-up, and `probes.py` | | | | | 11 of 12, and all 5 probes, passed. The twelfth expected `failing` of a view with one failing group. The manual keeps that for views whose reads all fail, and the follow-up read the other group. |

B had 32 of its recorder's 47 kinds of fault, once each:

- Kills of a node, the leader and all nodes, SIGTERM of one and two, overlapping faults, and faults during recovery.
- Pauses of a node, the leader and all nodes, and a long pause. A cut link, one-way cuts, a long isolation and reset connections.
- Wiped and old disks, also during recovery and with all nodes down, and a forgetful majority. Failing and slow disks.
- A paused and a killed broker, a backlog, a spike, and a fault at rest. Changes of coordinators, and the leader's death during one and during a drain.

Its time ran out before power cuts, damaged files and a rolling restart, among others. It moved no clock. Only 71 s of it had no fault or recovery, and
in those the cores were 88% busy. So it says little about freshness with CPUs to spare, and neither does C.

C had a kill, a damaged file, two nodes at once, an isolated node and leader, a drain, and a drain and a replacement during other faults. Its checks of answers, writes, pins, subscriptions and sinks all held.

## Broke

The ids are those of the [known issues](../../docs/known-issues.md). The figures are B's unless a run is named.

| Rows | Promise | How it BROKE | Known issue |
| --- | --- | --- | --- |
| P3, P49 | Results trail by 2 s at most, also beside large writes and backfills | 91 of 1,671 probes trailed by up to 3.7 s. Those that we looked at were in the first 14 s, beside such work, with the cores 92 to 95% busy. In C, 31 of 3,362 checks failed and 5 reads got `57P03`. Those that it printed were just before its first fault, with the cores about 96% busy. | B4 |
| P3, P80 | No refusals while healthy | 38 reads got `57P03` without a failure: for `max_staleness`, a large write, or a view that was working off input. No critical view showed as `behind`. | B4, B34 |
| P48 | Planned changes keep freshness | 11 probes trailed by a little over 2 s in a change of coordinators, with the cores about 95% busy. In C, 622 of 16,885 checks failed in a drain, with the cores 91 to 96% busy. Its last stale answer came 26 s after the drain began. | B4 |
| P50 | Sources advance together | In three epochs, one partition led another by 5.0 s after a kill of all nodes, and by 2.1 and 1.6 s in a drain whose leader was killed. The first is near the manual's "few epochs' input". It was not repeated or traced. | None fits. R94 is the nearest. |
| P54 | Commits resume in about a second | No epoch came for 2.6 s when a node was muted, 3 s after another cut had healed. The manual allows a worker that was late 2.5 s of silence. In C, an isolated leader stopped commits for 2.9 s. | B4 has the same figure, but in B the cores were only 64% busy. |
| P58 | Fresh within 30 s of healing | After a kill of all nodes, every gateway answered freshly in 21 s. The recorder's stricter test, with a join at most 1 s stale and all replicas in sync, took 49 s. C kept this promise. | B4 |

## Held

A row HELD in the cases that were tried, which are often only a part of it.

| Rows | Subject | Run |
| --- | --- | --- |
| P1, P2, P6, P9 to P20 | Each event once, one epoch for each query, epochs that rise, returning disks, caches, indexes, error codes and `wait_for_offset` | B |
| P4, P36 to P41 | New and replaced views switch atomically. A replacement without its history is refused. No view moved to another source. | B, D |
| P5, P42, P43, P45 | Pins and transactions. The first pin was read 414 times on all gateways, for 659 s, through both kills of all nodes. | B |
| P7, P52, P59 | No node ends and no read hangs, also in a spike. There was no hot key, and no share of memory was used up. | B |
| P21 to P35 | Durable and atomic writes, unknown outcomes, DDL in transactions, large writes, cancels, new columns and grants | B |
| P47 | `max_staleness` | B |
| P55, P56, P60, P61 | Commits resume, also after all nodes stopped. SIGTERM. Membership commands outlive the leader. | B |
| P63, P128 to P130 | A single copy and a continuous backup restore exactly. `--at` gave a point 2.3 s before its time. | B |
| P65 to P67, P69, P70 | Rejected events, Kafka's transactions, upserts, `now()` filters and failing rows | B |
| P72 to P75 | Subscriptions add up, rise and resume | B |
| P78, P82 | Views that are behind catch up exactly, also across changes of priority | B |
| P93, P94, P96 to P99, P101, P102 | Watermarks, late events, closed rows, as-of joins and window functions | B |
| P111 to P114, P118 | Sinks send whole epochs once and in order, catch up, and are paused in a restored cluster | B |
| P142 | A large sort | B |
| P103, P104, P106 to P108, P110 | Edges of `TUMBLE`, a view that cannot close, a replaced function, estimates, percentiles, and bad files in `COPY` | D |
| P124 to P127 | Stopping at bad events, rejecting one, widening, and the record's time | D |
| P136, P139 | An upgrade from 0.4.0 with a full stop, and finalizing it twice | D |
| P150 to P157 | Incidents through a restart, the states `live` and `behind`, costs, probes, and rights on the new objects | D |
| P8, P44, P46 | 128 pins and the refusal of the next, 6,144 pinned reads after a restart, and space that returns after their release | D |
| P64, P68 | A source does not pass a trimmed topic or a compacted delete | D |
| P71 | No part of a burst is shown. All 45 reads were refused, so this shows little. No view was suspended. | D |

## Not checked

| Rows | NOT CHECKED |
| --- | --- |
| P51, P53, P83, P144 | Very wide events, full disks, and the quotas of stored input and temporary files |
| P57, P62 | How soon a gateway that is cut off refuses, and wrong clocks |
| P76, P77, P79, P81, P84 to P86, P143 | Who stays fresh beside a slow subscriber, a costly view or a large query. Shares of CPU time, and shedding spikes. P79's pins have changed: `pin_epoch()` now waits for a view that is behind. |
| P87 to P92 | Serving nodes |
| P95, P100 | `max_ahead`, quiet partitions and freed state |
| P105, P109 | Agreement with PostgreSQL, and time zone rules |
| P115 to P117 | Sinks that must stop, exact differences, and reading each type back |
| P119 to P123 | Protobuf, registries, MongoDB and Debezium |
| P131 to P135 | Damaged backups, outages of the store, `keep`, shared prefixes, and a copy that meets a fault |
| P137, P138, P140, P141 | Rolling upgrades and marked state |
| P145 to P149 | Large clusters, starved CPUs, stand-ins and hundreds of sources |
| P158 | Secrets |

The list also has 28 places, W1 to W28, where the manual of 0.4.0 promised less than the first five. The runs met W2 to W4 (refusals and staleness, above) and W22 (a restore loses the last writes).
W17, a view that gives `55000` under a pin, did not occur. The others were NOT CHECKED. The known issues that give wrong answers were not tried, and still stand.

## A last record

Another model that wrote none of the code ran `history.py --seed 4201 --seconds 615 --rate 240` on cde8b76e, with 28 kinds of fault. One condition of R111's fix changed later.
The nodes had only the first tier of the JIT compiler, so that their 8 cores were 54% busy. The record has 36 faults and 40,144 requests, and a pin was read after 649 s.

Its checker reported one broken promise, once. Two seconds in, a read got `57P03` beside a large write, with no fault (P3 and P48, the known issue B34).
No answer was wrong, and nothing confirmed was lost. Healthy tables trailed by 0.6 s at p99, and by 1.3 s at worst.
That checker covers 98 of the 158 promises, some in part. The others were not checked again, among them most of those on formats, upgrades, large clusters, monitoring and rights.
