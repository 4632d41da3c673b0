# H25: one large UPDATE filled every disk and stopped all commits

**Found by.** A tester of the operator's tools.

**How it showed.** An UPDATE of a table of 63 MB, on disks of 300 MB, left the table locked and all nodes faulty until the disks
were enlarged.

**Cause.** A large write stores its pieces, its steps and its rows, and once it had begun only a disk at its reserve stopped it.
Taking it back then had no room. Besides, a checkpoint was judged by the size of the newest epoch, although it writes the rows of
the horizon. After the pieces had been deleted it overran the disk, and failed the store at every try.

**Fix.** A large write fails with `53000` once half of the space is gone that was free at its first piece, on the fullest worker,
which the epoch's plan now names. A checkpoint's size includes what the tables have lost since the horizon.

**Test.** `StagedWritesTest.aLoadIsTakenBackWhileTheDiskStillHasRoomForThat` and
`LargeReplicaTest.aCheckpointNeedsRoomForRowsThatWereDeletedAfterItsEpoch`.

**Tried in vain.** Measuring from the start of the commit passed the reproduction, but the pieces had already taken most of the
room, and the disks filled ten seconds later.

**Cost.** Some large writes that would just have fitted are refused.
