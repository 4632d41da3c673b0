# A costly backfill made its source's other views stale

**Found by** a tester of the backfills, as a lead.

**How it showed.** A view of about 0.3 ms a row was built over a source of up to 20,000 events a second. A plain view's age swung between 0.2 and 2.8 s until the build failed.

**Cause.** A replay got at least 2,000 events for each lane, and two more for each live event, whatever they cost. So the live reader fell behind, the backfill gave way, and both began again.

**Fix.** `CostlyReplays` gives a build whose events take over 30 µs only those that fit a quarter of a second, and none for live events. The age then stayed under 0.7 s. The run before had shared its three CPUs with another cluster.

**Failed attempt.** A build counted as cheap until it was measured. With the formula after an aggregate, its first three epochs then made the plain view 10.9 s stale. Every replay now starts small, and that run gave 3.4 s. Its backfill so often gave way that it took four minutes to fail.

**Test.** `CostlyReplaysTest`, and `WorkerSourcesTest.aCostlyReplayGetsNothingForLiveEvents`, which failed without the worker's part.

**Cost.** Each backfill takes about three epochs longer. A costly view that could catch up only by slowing its source now fails with `54000`.

**Left.** Builds with window functions are exempt once they have begun, since small steps make those dearer.
