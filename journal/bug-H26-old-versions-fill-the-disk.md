# H26: old versions filled the disk for good

**Found by** a tester of the operator's tools.

**How it showed.** Short UPDATEs of a table on 40% of the disk filled it to the last byte, and the store failed. After pins had
filled the disk, releasing them freed nothing.

**Cause.** Old versions go only when a replica is merged whole, which needs room for its live rows, and nothing kept that room.
The estimate was a quarter too high for long rows. An UPDATE was never refused, since it did not count as growth.

**Fix.** `MergeRoom` keeps that room from the log, merges early when it gets short, and takes it off the free space that the
cluster goes by once there are many old versions. The estimate follows the replica's own segments. A full disk refuses an UPDATE
that stores over 16 KiB.

**Test.** `LargeReplicaTest`: `aReplicaOnTwoFifthsOfTheDiskCanBeRewrittenAgainAndAgain` and
`pinsCannotTakeTheRoomThatItTakesToFreeThem`. `StagedWritesTest.aFullDiskTakesDeletionsButOnlySmallUpdates`.

**Tried in vain.** Refusing every UPDATE on a full disk failed the simulation, which expects small ones to go on. Counting only
the old versions in segments missed those that gather in the log while the horizon waits at a pin.

**Left.** A replica on more than about 47% of the disk cannot be merged whole. Its updates end in `53000` until rows are deleted
or the disk grows. Merging in parts needs another format. Very many small UPDATEs can still use up the reserve.

A tester of the cluster's fixes showed that the same holds for a dropped table: its rows go only in that merge. Rewriting single
segments would not help, since the oldest also has more live rows than the free space. Punching holes into it would, but restarts
and transfers would then have to skip them. Neither was tried in code.

**Cost.** Near that size a replica is rewritten after each eighth of it has changed. Under pins, writes and sources stop earlier,
by the size of the largest replica. Larger UPDATEs on a full disk are refused.
