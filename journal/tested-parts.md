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

**No tester yet:** the mending of the faults above, and the fixes of R36 to R38, R41, R45, B42, R49, R65, R72, R73, R81, K53 and the two gaps in rights. Also small heaps, `--lost-coordinators`,
sinks whose topics gain partitions, the quota of stored input, a real Debezium or schema registry, clocks and full disks.

**Leads that nobody has traced**

- One node exited with status 70 as it started, at a load of 200.
- A costly backfill seems to hold its source's live reader to the replay's rate.
- `BackfillRace` compares only the ends of each minute, and `PacedViews.losesGround` counts stored input that stays the same as growing. No tester saw either fail a build.
- Beside a costly replacement on busy processors, a write got `40003` without a fault. Two runs showed that once each.
- One `PIN EVERY` stream was silent for 40 s after a kill, while its view was failing for memory.
- Kafka, killed just after a commit, left a hanging transaction in the progress topic, behind which a sink could not open. One unreachable broker may block new sinks.
- A function whose body equals another key of grouping sets gives other rows than PostgreSQL.
- With one URL on two servers, a backup that 0.4.0 paused was refused `RESUME` after `SET (endpoint)`.

**Tests that are still weaker than they once were.** `AggregateMemoryTest` lets 250,000 values spill, where they had to fit. `RestoreTest`, `OldDisksTest` and `WiderColumnsTest` are as 0.4.0 left them.
Two cases of Debezium's repeats expect `55000` where they had a value (R80). The simulation's random clients no longer pin epochs at which a view is behind, as backups still do.
