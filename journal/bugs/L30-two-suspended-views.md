# L30: two suspended views under a third could never be resumed

**Found by** a tester of the core.

**How it showed.** `RESUME` of either failed with `55000`, because the other was suspended. Dropping the view over both lost its totals.

**Cause.** `RESUME` replaces the views above too, and no new version might read a suspended view.

**Fix.** Only the view that the statement names is refused for that. A new version above it is suspended from the start if it reads
another suspended view, and is revived with that one. Logs of earlier releases keep their refusal.

**Test.** `SuspensionTest.twoViewsWithOneAboveAreResumedInTurn`.
