# N42: waits returned before their rows showed

**Found by** a tester of release 0.6.0's PostgreSQL source, and by a reading of the code.

**How it showed.** After a move to another server, `wait_for_lsn` returned while the old snapshot's rows were still served. After a swap of names, it and `wait_for_offset` returned for the namesake.

**Cause.** The old rows' offset was taken for a position of the new snapshot. The source was looked up by name at each epoch.

**Fix.** `HalfApplied` has the number of the snapshot that is shown. `AwaitedSource` resolves the name once.

**Test.** `SlotWaitsTest.theRowsOfAnEarlierSnapshotHaveNoPositionOfTheNewOne`, and `OffsetWaitTest.aWaitStaysWithItsSourceWhenAnotherTakesItsName`.
