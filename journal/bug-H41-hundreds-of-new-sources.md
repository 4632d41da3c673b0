# H41: hundreds of new sources stall epochs

**Found by** the work on [opening sources](opening-sources.md). It is not fixed.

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

**Not tried.** Admitting a few sources and views in each epoch would spread the readers' starts. The catalog would still be logged, sent and decoded at once, and three of the four stalls look like that.

**Test.** `views/hundreds-of-new-sources-stall-epochs.py` is expected to fail.
