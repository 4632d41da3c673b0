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

**Left.** The wait can come too late, as a tester of the fixes showed. With an index, no key and 45% of a 300 MiB disk, the worker went
out of service in 3 of 9 runs on busy CPUs. Where the tester followed it up, it recovered by itself with the right rows. The suspected
cause is that the index's deletions and their checkpoint come after the look at the disk. No fix was tried.

**Cost.** A truncation that may be taken back is refused sooner. One that waits keeps its table locked.
