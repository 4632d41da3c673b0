# The manual against the code, after 0.6.0

The author of the list of promises found 24 contradictions between pages, and 15 promises that fell out when the manual was halved. A fixer settled them by reading the code and the tests. About half of the tests below were read, and the others judged by their names. None was run again.

## Contradictions

| | About | Verdict |
| --- | --- | --- |
| 1 | Exactly once, against compactions, replays and skipped files | R171 is fixed. What is left of compactions is among the known issues. The promise stays. |
| 2 | Old disks "in any mix" | Copies of all disks are served (`OldDisksTest`). The guarantees now begin by pointing to what is not covered, which already said so. |
| 3 | No silent loss, against a rejected record without a key | Such a record now stops the source, unless its owner lets it pass. The page says that. Expired deletes and lost tails are as in 2. |
| 4 | "Every answer" was checked | The final tables, the audits and a sample of the answers were. The page on performance now points to its method. The README says too much. |
| 5 | A pin stays readable | The guarantee is for `pin_epoch()`. A subscription's pin does not wait for other views, and N73 is a known issue. No change. |
| 6 | Reads go on, against logged windows | R119 is a bug. The promise stays, and the page on time links to the known issues. |
| 7 | "For up to 20 s" beside a flapping node | R114 is right: by up to 19 s, and for 20 s or more. The README is wrong. |
| 8 | Retrying `55000` | It has many causes, and some pass. The list of errors now says to go by the message. |
| 9 | Retrying `57P03` | That is always safe, but never enough beside a stopped source (`SourceRefusals`). The list says so. R190 is fixed. |
| 10 | Ties, against a replacement's old choice | **The promise does not hold there,** by [R28's record](../bugs/R28-subquery-changes-ties.md), and no known issue lists it. Both sentences stay. |
| 11 | One epoch for a transaction | Queries follow an implicit commit only if none came before, so that is one epoch. `SUBSCRIBE` does give it up (`aTransactionThatHasReadGivesUpItsEpoch`), and the guarantee now names it. |
| 12 | A restore's exact rows | A large write is finished. The page's opening now says so, as the guarantee did. |
| 13 | A sink sends each change | The guarantee is exact about waits and folds. The README abridges it. |
| 14 | A view falls behind alone | One that shares no input slows only its own sources, which the guarantee now says. A blocked view has failed, which is another case. Its sources' other views are served, however stale. |
| 15 | B34, R113, R119 and V11 as rules | They are bugs. The pages still describe the refusals, since clients meet them. |
| 16 | Times of failover | The guarantee has the usual times, and links to the others. 1 s and 2.5 s match `WorkerHeartbeats` and `PlacementLimits`. No change. |
| 17 | Skew and `max_staleness`, against the checker | The checker is laxer than the promise: it allows 3 s without groups, and exempts wrong clocks. `EpochSnapshot.ageOf` goes by the later of two clocks. No change. |
| 18 | Staleness beside a costly view | B36 is a bug. No change. |
| 19 | Five to twelve epochs a second | There are fewer in a backlog or with groups, as the guarantees now say. |
| 20 | `72000` on a serving node | Only the pin fails, since the workers have dropped that epoch. The transaction reads it until then (`ServingNodesTest`). The page gives the reason. |
| 21 | A released pin | A session keeps its last four. The page on troubleshooting was corrected. |
| 22 | What the catalog lists | What the user owns or has any privilege on (`sees`). The page on security was corrected. |
| 23 | When a source advances | PostgreSQL's always does (`theSlotMovesOnWithoutTablesButNeverBeyondACommit`). The page on sources was corrected. |
| 24 | "Archive" | It has two senses, in the code too. The glossary has both. |

## Promises that had fallen out

All 15 are back. Four have no test in CI, and were tried by hand on five nodes of 512 MiB.

| Promise | What shows it |
| --- | --- |
| P48: commits do not pause for changes of nodes | `InterruptionsTest`: under 0.5 s between commits in a drain, a growth and a rolling restart. B4 remains on busy processors. |
| P137: a rolling upgrade and its way back | `RollingUpgradeTest` |
| P158: no secret shows | `InputsTest`, `AllOrNothingTest`, `ArchivedRegionTest`, `FilesFaultsTest`. For PostgreSQL's password only `SHOW CREATE` is tested. The code hands it only to the driver. |
| P44: limits refuse only new pins | `PinLimits`, `PinLifeTest`, `BoundsTest` |
| P77, P49: other views go on | `FallingBehindTest`, `LargeWritesTest`. B4 and B36 remain. |
| P114: a paused sink | `SinksTest.aRowThatCameAndWentDuringAPauseIsSent`, `SinksAfterLostMarkersTest` |
| P115: an idle sink notices a new topic | `Shipper` asks every 5 s. **By hand,** it stopped after 2.3 and 2.2 s. |
| P61: clusters never mix; a command outlives the leader | `OldDisksTest`, `NettyNetworkTest`, but for folders of 0.1.0. **By hand,** a drain ended although its leader was killed during it. |
| P85, P86: a sixth of all tries; what is no spike | `AdmissionTest` |
| P148: a further failure | `SecondFaultTest` |
| P135: a single copy survives a node | `Backup` tries again for a minute. **By hand,** one finished although the leader, also a worker, was killed during it. It was not restored. |
| P20: `wait_for_offset` and the watermark | `OffsetWait`. `ClosingRecipesTest` relies on it. |
| P95: a step of the clocks | `WatermarksTest.aStepOfTheClocksMakesNoPartitionIdle` |
| P74: a stream while shards move | **By hand,** one added up to its view after a drain and a return, under writes. |
| P154: `/health` | `ConsoleTest.nodeThatIsCutOffIsAliveButNotReady` |

The 21 promises that had been weakened were not judged here.

## What the fixes had outdated

- Several sentences said that an event is rejected, where a source now stops.
- The example of a PostgreSQL source had no `ssl_ca`, which the new default needs for a private authority.
- The page on old state named only 0.5.0, and lacked two of the new marks. No page but the changelog listed the old defaults.
- The figures called release 0.6.0 "this code".
- A restored source reads its archive before it stops.

Cutting what was said twice left the manual about 430 words shorter.
