# The reproductions of earlier bugs, after the redesigns

Each bug that testers had found in earlier releases has a reproduction, kept outside the project. A model ran them on commit 543a0068e. None gave a wrong answer or lost data.
Two missed limits of time in every run, and are now the known issues R180 and R181. They ran again [on CPUs of their own](#on-cpus-of-their-own).

The 35 scripts on writes, coordinators and backups that test no limit of time ran again on fb1257c47, with the quick compiler, and all held.

## Method

Each script starts its own cluster on three CPUs. Up to eight ran at once on seven CPUs, at times beside a full run of the tests. To save CPU time, all but the cases and most of `writes` had only the quick compiler.
Those that this load failed ran again with the full compiler, three at a time on seven or nine CPUs, which other work still shared. **No run had idle processors.** A script that holds ran once, which proves little for a race.

| Folder | Files | Hold | Hold in a second run | Refusal or deliberate change | Known issue | Outdated script |
| --- | --- | --- | --- | --- | --- | --- |
| `backups` | 4 | 4 | | | | |
| `clients` | 16 | 16 | | | | |
| `coordinators` | 13 | 12 | | | | 1 |
| `faults` | 13 | 11 | 1 | 1 | | |
| `guards` | 38 | 37 | | | | 1 |
| `isolation` | 2 | 1 | | 1 | | |
| `network` | 10 | 10 | | | | |
| `operations` | 24 | 24 | | | | |
| `public` | 8 | 8 | | | | |
| `queries` | 21 | 21 | | | | |
| `refusals` | 8 | 8 | | | | |
| `sinks` | 9 | 9 | | | | |
| `sources` | 90 | 80 | 1 | 9 | | |
| `sql` | 28 | 28 | | | | |
| `storage` | 19 | 9 | 8 | | | 2 |
| `subscriptions` | 7 | 6 | | | 1 | |
| `teams` | 1 | 1 | | | | |
| `upgrade` | 10 | 9 | | 1 | | |
| `views` | 41 | 39 | | 1 | 1 | |
| `writes` | 20 | 19 | | | 1 | |
| All | 382 | 352 | 10 | 13 | 3 | 4 |

The six files of `history` are a recorder of promises, and were not part of this run. Two scripts of `upgrade` were changed to take a built release in place of a clone.

## Known issues

| File | Runs | Verdict |
| --- | --- | --- |
| `writes/many-ddl-transactions-stop-all-commits` | Another client waited 30.5, 10.4, 16.6, 12.7, 9.3, 17.3 and 13.0 s, with 5, 1, 3, 4, 2, 3 and 3 recoveries. The limit is 5 s. Release 0.5.0, beside the third to fifth on other CPUs: 8.6, 9.6 and 8.9 s, with none. | R180. The stall is old, but the recoveries are new. In the one log that was kept, the leading coordinator's node was left out "because its link is slow", and then its successor's. The coordinator was probably only busy with the DDL. |
| `views/ranked-wide-rows-suspended.patch` | It no longer applies, so its options were given to `CostlyInputTest`. In seeds 4 and 5 the bystander waited 23.3 and 11.1 s, and in a second run 11.7 and 15.2 s. The limit is 10 s. | R181. No view was suspended up to there, but the test ends at that step. |
| `subscriptions/subscription-on-large-table-never-catches-up` | At 7 million rows the stream did not get its change. | H22 |

## Refusals and deliberate changes

The changelog has the step for each that is new since 0.5.0.

| File | What it meets | A copy that goes on | Test in its place |
| --- | --- | --- | --- |
| `sources/debezium-bytes-as-string-are-misread` | A stop that asks for `binary_handling_mode` | Holds | `bytes-as-strings.case` |
| `sources/debezium-replay-turns-rows-back` | A stop that asks for `on_default_value` | Holds | `RepeatedChangesTest`, `DebeziumRestartTest` |
| `sources/unchanged-value-across-partitions` | Rows stay at their earlier version, since keys in a second partition stop the source | Holds with `key_order` | `KeyOrderTest`, `UnknownValuesTest` |
| `sources/transaction-fence-is-taken-for-compaction` | The view stays empty, since a missing offset stops the source | Holds with `missing_offsets` | `UnusualBrokersTest.aMissingOffsetStopsAReaderOfAnyBrokerUnlessItsOptionSkipsIt` |
| `sources/debezium-string-decimal-of-four-digits` | A stop that asks for `decimal_handling_mode` | | The case of that name |
| `sources/unchanged-value-in-added-column` | `55000` for the unknown value | | The case of that name |
| `sources/rejection-revives-outdated-large-value` | The same | | `unchanged-value-after-rejection.case` |
| `sources/compaction-revives-outdated-large-value` | The same | | `UpsertSourceTest.aValueIsNotTakenFromBeforeAHoleInTheLog`, `DebeziumRestartTest` |
| `sources/truncate-advice-loses-rows` | A stop whose error names no time | | `debezium-truncate.case` |
| `upgrade/upgraded-view-takes-back-failed-rows` | `55000`, since the views are marked | | `StoredDefectsTest` |
| `views/replace-planning-stalls-gateway` | `54000`, too many views for 1 GiB, as on 0.5.0 | Holds with 2 GiB | `DefinitionsTest.theGatewayAnswersWhileItPlansAReplacement`, which is new |
| `faults/pins-between-ddl-kill-coordinators` | The same, as on 0.5.0 | 160 views are refused too, and 120 hold | `CatalogRoomTest.versionsThatPinsKeepCountUntilThoseAreReleased` |
| `isolation/union-with-a-backlog-freezes-another-view` | A sum stood still for all 50 s, since a side view ties its source to one with an hour's backlog. That is [the chosen behaviour](tested-cuts.md#a-spike-in-one-source), unless the other source was already left 2 s behind. | Holds with `skew = 'allow'` | `FallingBehindTest.onlyACriticalViewTiesAFreshSourceToABacklog`, `AlignmentTest.aViewThatAllowsSkewLetsTheOtherSourceStayFreshInASpike`. The script's own demand is given up. |

## Outdated scripts

| File | Why | In its place |
| --- | --- | --- |
| `guards/backup-shows-session-token` | Its mock of S3 compares bodies by identity, so it lets an object of one byte be created twice. The backup rightly refuses such a store. | With a mended mock it holds. |
| `storage/gap-fuzzer.patch` | It played other threads' steps on its own thread, which overwrote that thread's buffer for segments. | Ported, with a thread for each gap: 26 seeds and 10,627 checks held. The first port deadlocked by reading changes under the shard's monitor, so it leaves those reads out there. |
| `storage/disks-in-turn.patch` | Not run: it no longer applies, and the project has taken it in. | `ClusterSimulationTest.theyHoldWhileOneNodeAfterAnotherLosesItsDisk`. It held for 20 seeds from the patch's first. An earlier run of 50 was stopped unfinished, to free the CPUs. |
| `coordinators/three-committing-transactions.patch` | Not run, for the project has taken it in. | `ConcurrentDdlTest.threeTransactionsThatFitOnlyInPairsDoNotStopTheLog` passes. |

`storage/pin-sees-later-rows.patch` is `SpillUnderPinTest`, which held with the patch's 100 rounds. `storage/wide-rows-oom.patch` held with both of its commands.

## Failed by the load

Each ran twice, and none on 0.5.0.

| File | Among eight | Among three |
| --- | --- | --- |
| `sources/sparse-avro-events-kill-all-nodes` | The events were not read in 60 s. | Holds |
| `faults/gateway-without-link-to-leader-hangs` | The nodes did not start in time. | Holds |
| `storage/quiet-cluster-rebuilds-a-node-very-slowly` | The same | Holds: 34 s |
| `storage/short-pause-leaves-tables-behind-for-ever` | It trailed by 13.5 s before the pause. | Holds |
| `storage/large-replica-is-never-rebuilt-on-ordinary-disk` | `57P03` while loading | Holds: 53 s |
| `storage/table-on-third-of-disk-stops-sources` | A statement timed out. | Holds |
| `storage/open-transactions-keep-nodes-from-restarting` | The same | Holds |
| `storage/updates-kill-checkpoint` | No update in 40 s | Holds, with only 6 updates |
| `storage/large-table-never-restarts` | Stopped after 13 minutes of loading | Holds |
| `storage/merge-overruns-disk` | It passed without filling the disk, since a repeated insert got `23505`. | Holds |

Two passes are weak. In `guards/small-write-under-many-views-kills-node` the node lived, but the update timed out, which [was the load](#many-small-views). `subscriptions/subscribers-with-own-queries-are-dropped` served all, but up to 18 s late.

## On CPUs of their own

Commit 4f718215b and release 0.5.0 each had CPUs that nothing else was given, on a machine whose other CPUs ran tests. Clients and brokers shared the nodes' CPUs. Every run is listed.

### R180 is a regression on full processors

The figures are the other client's longest wait in seconds, with the recoveries during the DDL in brackets. "Aged" runs first wait 22 s, since a young process's links do not count.

| Setting | 4f718215b | 0.5.0 | With 04d3cf4c9 |
| --- | --- | --- | --- |
| Three CPUs | 2.5, 2.0, 2.6, 2.4 (none) | 2.3, 1.7, 2.0 (none) | |
| Three CPUs, aged | 2.2 (none) | | |
| One CPU, aged | 10.5 (2), 8.0 (1), 9.2 (1) | 4.6, 4.3, 4.9 (none) | 4.4, 3.9, 5.8, 6.0 (none) |

Two runs of the last column changed their leader while the cluster started, before any DDL.

So [the allowance for load](../uneven-workers.md#links-that-were-only-loaded) has not mended it. Each of the four recoveries followed a node's being left out for a slow link. The answers to the leader's pings wait for the coordinator's loop, and `LinkLoad` counts only the worker's. So a busy leader finds all its links slow, and names itself.

Commit 04d3cf4c9 also allowed the leader's pings three times the lateness of the coordinator's timer. It helped on real processes, but the next commit took it out:

- Its own test, in which other work fills the coordinator's loop, still names the leader, at the same instant as without it. Probably the rule runs before the late timer does. With the loop 96% full, the test passes even without the change.
- Two tests of `GrayFailuresTest` fail, which pass without it. `aWholeZoneIsLeftOut` ends with one of two workers missing from its list. In `twoMachinesAtOnceAreLeftOutAndTheShardsThatTheyShareGetOthers` the verdict comes 50 ms later. Then a healthy third worker is left out because an epoch has hung on it, and tables are 3.7 s stale. So that test has little slack.

Not tried: counting only lateness beyond a ping's allowance, which would leave a healthy leader's verdicts as they are, and measuring it where the rule runs.

### R181 is old, and load made it worse

The figures are the bystander's longest wait in seconds, while the 40,000 rows arrive, on three CPUs. All are within the test's 10 s, and beyond the promised 2 s.

| Seed | 4f718215b | 0.5.0 |
| --- | --- | --- |
| 4 | 3.0, 3.9 | 3.5, 4.7 |
| 5, after seed 4 | 7.5, and 6.0 in a run that was stopped within that step | 4.0, and 3.5 likewise |
| 5 alone, alternately | 5.0, 5.6 | 3.7, 4.5 |

Seed 5 waited longer than on 0.5.0 in every pair, and the cause is unknown. Both builds rolled back there for a view that outgrew the heap. In the first pair only the new build also changed its leader, twice. Nobody was left out.

Seed 4 passed in all runs. **Seed 5 never ran to its end.** In the first pair its next statement, which creates a view, had not returned after over two minutes on either build. The other runs were stopped before that.

### Many small views

The update of 1,000 rows under 1,500 views took 38.7 s on three CPUs, and 36.2 s on 0.5.0. On one CPU both passed the script's 120 s. No node died. So the cost is old, and the timeout was the load.
