# H27: TRUNCATE filled the disk while it was taken back

**Found by** a tester of the operator's tools, as a sibling of H25.

**How it showed.** A `TRUNCATE` of 120 MB on a disk of 300 MiB got `40003`, and nothing committed afterwards.

**Cause.** It stored every row for an undo, gave up at half of the free space, and then needed all of the other half to write the
rows again.

**Fix.** A write that has only truncations left, and has stored no step, cannot fail. If half of the disk was free at its start,
it keeps no rows and is never taken back. Any other truncation gives up at a third of the free space.

Beside a pin even that filled the disk, as the same tester showed: a row without a key is stored again as its deletion. Such a
truncation now waits while under a tenth of the disk is free, so the pin's release can commit.

**Test.** `StagedWritesTest`: `aTruncateOnItsOwnKeepsNoRowsForTakingItBack`, `aTruncateThatCannotBeTakenBackWaitsRatherThanFillTheDisk` and
`aTruncateThatMayHaveToBeTakenBackLeavesMoreRoomThanItHasUsed`.

**The wait came too late,** as a tester of the fixes showed. With an index, no key and 45% of a 300 MiB disk, the worker went out of service
in 3 of 9 runs on busy CPUs, and recovered by itself. The index was a wrong guess. Sampling the files showed a merge that began because it
fitted, and then raced the log to the last byte. Writers go by the free space from before a merge, so any heavy writing could do that.

A segment now gives up unless it leaves room for twice what was logged since it began, up to a tenth of the disk.
`NewSegmentTest.itLeavesRoomForTheEpochsThatAreLoggedMeanwhile` shows it. Having writers see the merge instead would refuse large writes
whenever one runs. On real processes, 2 of 8 runs took the worker out of service before, and none of 16 after.

**Left.** While the pin lasts, a spilled replica's merge is underestimated, so it is begun and given up again and again. With nothing being
logged, each try goes to the last bytes for a moment.

**Cost.** A truncation that may be taken back is refused sooner. One that waits keeps its table locked. Under load, a merge that only just
fits is given up.
