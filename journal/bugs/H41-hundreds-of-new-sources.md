# H41: hundreds of new sources stall epochs

**Found by** the work on [opening sources](../opening-sources.md). It is not fixed.

**A trace.** One transaction created 450 sources with a view each. Three cold nodes and the broker had three CPUs, which other jobs also used, and one node made a flight recording.
The commit took 13 s, and another view was up to 5.5 s stale. **The processors were full:** 0.05 of the three were idle.

| From the `COMMIT` | `tidemark.incidents` says |
| --- | --- |
| 1 to 2 s, and 5 to 7 s | A worker waited for the commit. |
| 2 to 5 s | A node was silent. |
| 7 to 9 s | The leading coordinator stood still. |
| 10 to 15 s | The commit waited for a worker's first stage. |

The recorded node, a follower, had 138 samples on its coordinator's thread, 134 in fetches, 72 on the worker's loop and 71 on the lanes. Snapshots of the log, encoding messages and loading graphs had 15 to 25 each.
So no single step stands out. A run with idle processors was not possible here.

**The script's first run** had three CPUs to itself. The view was up to 3.2 s stale, in four stalls of 1 to 1.7 s that all waited for one node, with no rollback. Under 3% of the CPUs
was idle, and the broker took a third of them. The lag was under a second again 9 s after the first stall.

## A trace of all three nodes

From the statement's start until 3 s after its end, the nodes and the broker used 30 s of CPU time, of the 32 s that three CPUs have. The view was up to 2.4 s stale.

| Threads | CPU time |
| --- | --- |
| The JVMs' compilers, in the nodes and the broker | 8.4 and 4.1 s |
| The broker's requests | 3.1 s |
| Coordinators | 2.9 s |
| Fetches and monitors | 2.6 s |
| The nodes' collectors | 1.7 s |
| Lanes, and the workers' loops | 1.5 and 1.3 s |

Work that grows with the square of the sources had some 60 of 1,258 samples: `RecountedColumns` and `Backfills.start` search the whole transaction for each view.
The cause of [the slow write under many views](checkpoints-of-many-small-tables.md) was already fixed in this run, and needs a full heap, so the two are unrelated.

## Two attempts

The runs took turns on three CPUs, on a machine with a load of 70 to 100.

| With | The view's worst age | The transaction |
| --- | --- | --- |
| No change | 5.5, 3.4 and 3.2 s | 12.5, 9.3 and 8.0 s |
| Those searches cut short, and `Defect.evidenceEpochOf` cached | 2.8, 4.0 and 2.7 s | 9.8, 10.4 and 7.9 s |
| Also at most 25 views started in an epoch | 1.9, 1.6 and 1.7 s | 13.8, 10.5 and 11.7 s |

The first gains no more than the runs differ, and was dropped.

**The second met the goal, and was undone because it fails sound builds.** `BackfillStarts` judges all views of a build together, and did so again in each epoch that started some.
With one start in each epoch and 300 sources, records of the first topic were deleted 5 s into the build, long after its view had started. The transaction failed with `55000`, "the history of source t0 is gone".
The commit "Start at most 25 new views in an epoch" has the code.

**Next.** Fix and log the starts of all views at once, and spread only their first reads. Replacements, upsert sources and a change of the leader halfway all depend on those starts, and there was no time to test them.

**Test.** `views/hundreds-of-new-sources-stall-epochs.py` is expected to fail.
