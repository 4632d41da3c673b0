# R37: a large TRUNCATE made unrelated views stale

**Found by** a tester of freshness.

**How it showed.** Beside a `TRUNCATE` of 2 million rows, a count of a Kafka source trailed by 3.7 to 5.4 s.

**Cause.** A profile showed one lane removing tombstones for 3.8 s. The prior version had held the replica's horizon back, which then passed all the deletions in one epoch.

**Fix.** `PinWait` lets the horizon pass about 50,000 deletions at a time, and at least two epochs, unless memory is short. That memory is freed some epochs later.

**Test.** `PinArchiveTest.deletionsThatWereHeldBackAreCollectedOverSeveralEpochs`.

**Left.** One run after the fix still had 2.6 s, on processors that were 99% busy. `GarbageCollector.repack` copies a half-empty table in one step, which took 1.6 s. A later run had 4.1 s at 88%, and the next on four CPUs 0.9 s. This stays a case of the known issue B4.
