# Which parts have had a tester since release 0.4.0

Each tester was a model that had written none of the code. It read one part for counter-examples, and tried them on real processes.

| Part | Commit | Result |
| --- | --- | --- |
| Clients' records under 29 faults; operators through kills; subscriptions on views that are behind | 5b9c50d9 | R76 to R78. Nothing was lost or doubled. The processors were too busy to judge freshness. |
| Drivers, pipelines, `COPY`, cancels, rights and passwords | 5b9c50d9 | R72, R73 |
| Kafka sources with several brokers, transactions and unclean elections | 5b9c50d9 | R67, R69, R70, R74, R75, K50, K51 |
| Backups, restores, upgrades and `cluster restart`, with the fixes of R22 to R24 and R33 | 1d0977c9 | Three faults in the fixes, all mended. 0.4.0 cannot restore a backup that the new build has extended, which is now a step of the upgrade. |
| The fixes of schemas, widening, moves and closing views | 3ee6d686 | Twelve faults. All were mended, but for one needless refusal (R66). |
| The fixes of sinks, pins and `40003` | 5f8026e1 | Three faults that were mended, and what is left of R17 and R18 |
| The fixes of SQL, and the marking of outdated plans | 49a7201e | Three faults. Two wrong answers were mended, and needless marks remain (R34). |
| The fixes of backfills, window summaries and appending sinks | e53a1da4 | Nothing, in 20 minutes on a very busy machine |
| The fixes of gaps and of Debezium's repeats | e53a1da4 | No wrong answer, but new needless refusals: R80, and another form of K47 |
| Clients' records under all faults but clocks; pacing and its quota; `cluster restart`; cuts between zones | 6d990e82 | R83, R84, and further forms of R81 and R45, all mended. Nothing was lost or doubled. The processors were too busy to judge times. |
| Writes, cursors, large queries, rights, and the fixes of SQL | 6d990e82 | R89, R85, R86 and a form of R72, all mended |
| Upgrades and restores amid work, `--lost-coordinators`, full disks, and sinks whose brokers and partitions change | 6d990e82 | R87, R88, R90, and forms of R34 and R26, all mended |
| The fixes of old disks, marks, overloads, R47, R83 and R84 | f446a17a | Three faults, all mended |
| The fixes of gaps, watermarks, Debezium and Protobuf's renames | before 82cc2ed6 | Five faults. Three were mended, one in part, and one fix was undone. |
| The fixes of sinks, backups and epoch numbers | 7def14c2 | One fault that was mended, and an open form of R18 |
| The fixes of `now()`, cuts and costly views | f52c19a4 | Three faults, all mended |
| The marks for renamed fields, and the fixes of R72, R85 and R86 | e979104c | Four faults. One was mended and one fix undone. R91 and a form of F3 are open. |
| Clients' records under 19 faults, and 18 changes of nodes amid faults | 39abd57c | R94. Nothing was lost or doubled. Cold nodes missed the limit of freshness. |
| Drivers beside DDL and kills, and the fixes of R42 and R89 | 39abd57c | R93, mended |
| Spills, suspended views, and full disks on several nodes | 39abd57c | Further forms of R87 and R47, mended |
| The test suites of PostgreSQL, DuckDB and Materialize, as queries and views, run by an author of the code | 39abd57c, 0fb273b5 | R92 and R95, mended. No wrong answer. |
| The comparison of an upsert source's keys | b413ebb8 | Three faults, all mended. K47's fix was undone. |
| The fixes of V11, R92, R93 and R47 | e585b4e0 | Three further forms, all mended |
| The fixes of sinks, backups and subscriptions, but no lost marker and no restored sink | eca9d00d | Two faults. One fix was undone (R42), and R87's can fill a disk for a while. |
| The fixes of renames and of Debezium's repeats | eca9d00d | Five faults. Two were mended. R96, R91 and a form of F3 are open. |
| The fixes of H33 and R94, and clients' records under 17 faults | e85c3d8a | An open form of R94. Nothing was lost or doubled. |
| A real Debezium on PostgreSQL, MySQL and MongoDB, through kills of Kafka Connect | e8ca41a0 | R97, R98, R100 to R104, and a form of O5. R97, R101, R104 and O5 are open. |
| Upgrades and restores from all releases, and the fixes of R18, R26, R56, R88, R90, K1 and K53 | e8ca41a0 | R108, and three faults in R18's and R26's fixes, which were mended |
| Clients' records under 20 faults, resets of the time, and the fixes of R92, R95 and V15 | e8ca41a0 | R99, and four further forms, all mended. Nothing was lost or doubled. The processors were too busy to judge times. |
| The fixes of R94, R96, F3 and K10 | b6201f9d | R110, mended, and open forms of R96 |
| The fixes of R95, Q28, R92, R33, R34, K52 and V15 | 1f85e7a5 | Two faults were mended, Q28's fix was undone, and R91 has more forms. |
| The fixes of R99, R105 and R106 | 1f85e7a5 | An open form of R105 |
| The fixes of R18, R26 and R87 | 1f85e7a5 | A worker's silence got a backlog deleted, and `RESUME` had a fourth way past its check. Both were mended. Forms of R26 and R87 are open. |
| The fixes of R97, R98 and R100 to R104 | 1b96d38f | The fixes of R101 and R104 were undone. Those of R97 and R103 were mended, the first in part. |
| The fixes of R110, R95 and R103, and the last ones of sinks | 9f520995 | Forms of R94 and K52 are open. One of R103 was mended. |
| [The last check of all promises](promises-of-0.5.0.md), under 41 faults | 9f520995 | Nothing was lost or doubled. Limits of time were missed (B4, B34). |
| Clients' records under 86 faults, with clocks, a serving node and full disks | e31b7cf9 | R111 and R112, mended, the first in part. Nothing was lost or doubled. |
| Kafka Connect's wrappers, keys that move, and 35 backlogs of sources that meet | e31b7cf9 | Two regressions by the fixes of R97 and R103, and a rest of R103, all mended |
| Upgrades and restores under load, and 742 views of all releases | e31b7cf9 | No bug. The manual lacked two steps. |
| The fixes of R97, F3 and R108 | d7a91d55 | Three faults. One was mended, a part of F3's fix was undone, and R108 has a needless stop. |
| The fixes of R96 and R103, and of checkpoints with many tables | d7a91d55 | R96's fix was undone, and it has another form. |
| The fixes of R94 and R18 | d7a91d55 | Three faults. Two were mended, and the bound on `Reach` was undone. |
| The first fix of R111 | before f9256171 | A stall that was mended, and what is left of R111 |
| The fixes of R111 and R112, with failovers, and the mendings of R94 | cde8b76e | R111's fix slowed bursts, which was mended. |
| [A last record of clients](promises-of-0.5.0.md#a-last-record), under 36 faults | cde8b76e | Nothing was lost or doubled. One read was refused beside a large write (B34). |

**No tester yet:** the last mendings of R111, R97, F3 and R18. R40, R43, K45 and L7's guard were only read, or met in runs under faults. No real Redpanda or schema registry was available.

**Leads that nobody has traced**

- A valid pin once got `72000` on a serving node whose disk was failing, and was readable there 8 s later.
- A slow clock backdates a sink's records, so retention might delete them early.
- After an upgrade, an old and a new view over `(op text, payload jsonb)` differed for one wrapped event, unmarked (K52).
- One node exited with status 70 as it started, at a load of 200. Seventeen starts did not repeat that.
- Beside a costly replacement on busy processors, a write got `40003` without a fault.
- One `PIN EVERY` stream was silent for 40 s after a kill. A rolling upgrade ended two subscriptions on other nodes (R41).
- After a kill of all nodes, two partitions of one source were 5 s apart. Three answers had their sources up to 7 s apart, after a restart or just before their view refused reads.
- `RESUME` of a view with two joins of six tables kept overflowing after the rows at fault were deleted. Some 200 cases did not repeat that.
- A node ran out of heap as it replaced a view with a list of 90,000, just after other large views were dropped.
- A correlated subquery that is repeated in `GROUP BY` and `HAVING` got `42803`.
- On [the peak day](peak-day.md#at-800000-events-a-second), freshness had a p90 twice that of 0.4.0, before R110's fix.
- A flattened document of MongoDB's that lacks a source's only column besides its key is rejected.
- A prepared statement reads its time literals again after `SET TimeZone`, unlike in PostgreSQL.

**Tests that are weaker than they once were,** as readers who had not changed them found:

- Seven tests of old disks and stalls name their absent workers as lost, where the cluster recovered unaided. That is the cost of L5's fix.
- Some cases of Debezium, upserts and renames expect `55000` where they had a value (R80, K12).
- `FastBacklogTest` checks how full the disk gets, where R87's first script checked that no write is refused.
- The fixed forms of K52, R33, R34 and R94 have unit tests, where scripts had run real nodes. No test has V52's zones through a `FULL JOIN`.
- `ReserveTest`, `SessionCallsTest`, `ChangesTest` and `FollowedTest` have each lost a bound on the wall clock. `ReadingLoopTest` allows a few attempts, if the process has paused.
- R108's stop is tested on a source whose `key_version` is set by hand. R94's script of stray times now has the larger records that still fail, and unit tests have the old form.
- The cases that went with the undone fixes of R104 and Q28 also had a few steps that still hold.

`LostMarkersTest` and `ReadingLoopTest` were changed once more, as their reader proposed. A second reader found that the first now gives three mendings 60 s instead of some 10. It also found a hole in the second, which was closed as it proposed.

`CopiesOfListsTest` is new. It was cut from 20 pins to 12 after it hung once (L7), and in that form has not been seen to fail without its fix.
