# R52: a costly view slowed the backfills of others

**Found by** the independent checker, whose cheap backfills outlasted its runs.

**How it showed.** On one node, a backfill of 400,000 events took 1.3 s. Beside a view that can make long strings it took 7.7 s, and while that view was behind it read some 2,000 events a second.

**Cause.** A batch is sized so that whatever the views could make of it fits the epoch. A replay's batch was sized for all views of the source, although only the new ones get it. So it had
a few events, and a lane that was busy with the other view took few batches.

**Fix.** A replay's batches go by its own views (`Ingestion`). The two backfills then took 0.6 and 6.9 s, in one run each on busy CPUs.

**Wrong guess.** The leader's budget for replays seemed the cause, but its floor is far above that rate.

**Test.** `WorkerSourcesTest.aReplaysBatchesDoNotShrinkForOtherViews`.

**Cost.** None.
