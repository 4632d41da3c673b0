# A second reading of the tests that changed after 0.6.0

The second reader, a model that wrote none of these changes, read what changed between f71901b58 and a65d6fc55 in the tests, cases and simulations of release 0.6.0. It skipped most test methods that were only added. It ran the simulations and `ExchangeTest` as told below, and judged the process tests and cases by reading alone.

## Eased without need, and strict again

| Test | What was lost | Now |
| --- | --- | --- |
| `SinksBesideLargeWritesTest.theChangesFromBeforeAWait…` | The check that the sink had not stopped. It also ended the wait before it looked, so it no longer showed that a backlog counts *during* a wait. | The check is back. A keyed sink's folding does not show during a wait, so `SinkBacklogsTest.whatItStoredBeforeAWaitCountsDuringIt` takes an appending sink. |
| `SinksTest.pastItsBacklog…`, which moved to `SinkBacklogsTest` | The check that a sink which was given up sends nothing. | It is back. |

## As strict, or following from a decided change

| Change | Verdict |
| --- | --- |
| `on_error = 'reject'` in many cases and tests | N17. It keeps the behaviour that they tested, and their expected rows are the same. So these test the former default, and not the new one. |
| `PAUSE` before a stopped source's rows are read | N18. The rows are the same. `PostgresRig.awaitStop` now always pauses, so its callers no longer watch a source that is only stopped. |
| `SourcesInStepTest` reads a paused source's join with `skew = 'allow'` | N19. It also checks the refusal. |
| `missing_fields` in `protobuf-renames.case` | N23. The rows are the same. |
| `FilesFaultsTest` expects `unreachable` and a refusal | N32. |
| `RewrittenFilesTest`: 201 rows, a copy with its original's time, one look fewer | N21, N14 and R171. The last is stricter. |
| Keyed sinks fold where they stopped, and `FastBacklogTest` deletes an appending sink's backlog | N8. The bound on the disk is the same, and the topics must add up. |
| `PAUSE` before two drops in `SinkHistoriesTest` | N6. Without it, the second test's drop is refused. |
| `shared_topic` or `snapshot = false` for a sink on a used topic | N26. |
| `PostgresChangesTest`: two changes no longer need the same stop | Widening to `bigint` is in `PostgresMigrationsTest` (N86). A converted table is copied again, and a new test checks its rows meanwhile and afterwards. |
| `string-of-two-readings-is-not-copied-wrongly.case` | Two texts that were refused can now be copied. The refusal is still checked, for rows. |
| `StoredWindowsTest` keeps one record from expiring | Only for the new archive of 0.6.0. That of 0.5.0 is treated as before. |
| `KnownBugsTest` passes over `hunts/` | That folder is new. |
| Qualified names in advice, new signatures, moved helpers | No check is weaker. `PostgresFaultsTest`, `KafkaLogTest` and `StopAtErrorsTest` are stricter. |

**No benchmark changed,** nor did the checker or the examples, but for the version in their `pom.xml`. None sets `on_error`, `missing_fields` or `skew`, so the main job runs with the sources' defaults.

One test that is newer than 0.6.0 was eased: `ListRoomTest` fits 200,000 files with names of 75 characters, where it had 150 (a64286a71). Longer names are now charged in full, and the manual allows fewer such files.

## Four older changes

| Change | Verdict |
| --- | --- |
| 40108903b, `SteeringTest` | **Eased; the bounds are restored.** Three workers meet all seven earlier bounds. The step from two workers to three stays, and **is not as strict**: on two, `epochsThatStallNowAndThen…` has a median of 500 ms and a worst lag of 1,040 to 1,743 ms, against limits of 400 and 1,000. It fails so with all of five seeds, on 0.6.0 too. The other scenarios pass on two. That commit blames a worker being left out, which was not checked. |
| 60427cd47, `SteeringTest` | **Stricter, although its bound rose.** With the fix of cd02de472 taken out, the earlier form still passes, and the present one fails. |
| 1e83b14fc, `GrayFailuresTest` | **Eased; restored.** Faults last 25 s again, samples are 50 ms apart, the healing is watched for 30 s, and `NARROW_CONTROL` strikes a worker too. The check after 20 s stays, as does the heavier load of 250 events a second for 100. |
| bef27e6c0, `ExchangeTest` | **Not as strict, and not restored.** The busiest member has 101 peers, against the earlier bound of 96 and the present one of 128. It had 101 in the commit that added the test, six minutes earlier. So that bound never held, and the product has not become worse. |

## A test that goes by luck

`SteeringTest.aLightSourceThatWaitsForABacklogAnywayDoesNotSlowItDown` failed at fa442c1cf with a lag of 700 ms against 600, and passed a few commits later. Its scenario ran with the seeds 1 to 60:

| | f71901b58 | e16cb1470 |
| --- | --- | --- |
| Seeds that fail | 9 | 4 |
| Worst lag in the checked samples | 840 ms | 700 ms |
| Mean lag in them | 460 ms | 456 ms |
| Median time until the lag is down to 600 ms | 4.0 s | 4.1 s |

**The product has not regressed.** Once it has caught up, the lag alternates between 400 and 500 ms. With some schedules it rises to 700 ms for a sample, and the test fails if that falls within its 1.5 s. The fault that it guards against takes 17 s to catch up. Its limit and seed are unchanged, so any change of the schedule can fail it again.

## Later changes, up to 7851e2011

The second reader, again a model that wrote none of them, read the changes after a65d6fc55. It ran `ClockTest`, and judged the rest by reading alone.

**`ClockTest` had lost most of its power, and has it again.** Since 3f7f27d27 a leap is held back for minutes. So a short jump of one clock left the time right even if the others did not outvote it, although no assertion had changed. With the vote broken on purpose, so that the fastest clock wins, only one of those six cases failed. They now also check that the time is not in doubt, and all six fail. A jump of three minutes that is taken back after 6 s is tested again, and must now leave the view right at once. One wait for a majority's jump had gained 9 s beyond the five minutes, and has lost them. The longer jumps themselves follow from the fix, and their refusals are checked as before.

| Change | Verdict |
| --- | --- |
| `PostgresFaultsTest` waits for slots to go that it used to drop | Stricter (N203). Another client's slot must still survive. |
| `SourcesInStepTest` waits for 3 s of staleness, where it slept for 3 s | As strict. That is still past the tolerated 2 s. |
| `LostRegionTest` has fixed record times, and topics that never expire | As strict. It still expires records itself. |
| `SourceContractTest` is tagged `timed` | Its limits are the same, but it now has CPUs of its own, as the rule for such tests says. |
| `StoreFailuresTest` polls with `Waiting` | As strict. `RewrittenFilesTest` only gained tests, and `ListRevisionTest` an argument. |
| `CostlyFormulaTest`, which is newer than 0.6.0 | **It shows less, by decision.** The limit of 10 s is now for each row of a batch (bc5ff70e7). Its clock is a fake that gains a second at each reading, since only timed tests may read the real one. So it shows that the limit is checked within a row, but not after how much real time. |
| `RetentionTest` sets `on_error = 'reject'` once more | N17. The rows are the same. |
| `StoredArchives` takes only `.tar.gz` files | It passes over a new README, and no archive. |
| `OthersSourcesTest`, `PostgresServersTest`, `KafkaSinksTest`, `ArchivedPastTest`, `ManualTest`, and moved helpers | They check as much or more. |

`CostlyInputTest`, the checker, the test kit and the benchmarks did not change.

### The promises

Most changes to `docs/guarantees.md` since 0.6.0 promise more, or repeat what its other pages said: longer epochs (`flow-control.md`), a subscription that gives up its transaction's epoch (`clients.md`), and a view that shares no input (`views.md`). Two go beyond those pages:

- **A keyed sink past `max_backlog` sends several epochs as one difference.** That is a new exception to "each committed change". 0.6.0 deleted that backlog and stopped the sink, so a consumer gets more than it did, but no longer a stop where states are missing.
- **After a database is restored, Debezium's snapshot must be a blocking one.** 0.6.0 asked for an incremental one. This asks more of the user. What an incremental one leaves wrong stays listed as N120.

Outside that page, `time.md` now lets `now()` be refused for up to five minutes after a leap ahead, which 0.6.0 followed at once.

## The limit of a PostgreSQL row

Another model, which did not write 679ecb683, read its tests. **They show less, since the product now takes less.** `PostgresServersTest` failed by chance with 31 rows of 7 MB, and the fix lowered the limit from a 20th of the heap to a 64th. The test still sends as many bytes, with every row at the limit, and checks the stop just beyond it. The lost range is the known issue N191.
