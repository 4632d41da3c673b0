# The simulation read the machine's CPU clock

**Found by** a full run of the tests, in which `SteeringTest.aLightSourceThatWaitsForABacklogAnywayDoesNotSlowItDown` failed with a lag of 700 ms against 600.

**A wrong guess.** It had failed twice on one commit and passed three times on a later one, so it seemed to go by its schedule, and [a second reader](../runs/second-reading-after-0.6.0.md) compared seeds. But three runs of one build with one seed gave three series of lags.

**Cause.** Traces of all messages first differed in what a source had cost, and later in a backfill's budget. `ViewMeter` takes a step's waits out by the thread's CPU time, and read that from the JVM instead of the platform's clock. Release 0.6.0 does so too.

**Fix.** Lanes get both times from the platform (`WorkClock`). A simulated step counts whole. Three runs now give the same lags to the millisecond, and the test's limit and seed are unchanged.

**Test.** `ArchitectureTest.simulatedModulesReachTheWorldOnlyThroughThePlatform` forbids that call.

**Left.** That run still has a lag of 700 ms, a few samples before those that are checked, so a change of the schedule can fail the test, though no longer by chance. After readers have stalled, lanes get only 250 events for some six epochs, which delays the catching up.
