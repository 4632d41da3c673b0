# Small updates used up a full disk's reserve

**Found by** a tester of the core, after a suspicion in [H26](H26-old-versions-fill-the-disk.md).

**How it showed.** Another program filled the disks while clients updated eight rows of 1 kB. Within 100 s the reserve was gone,
nothing committed, and `DROP` got `40003`.

**Cause.** Small updates pass on a full disk. Refusing them in the epoch would not have helped, since each refusal is stored too, and
hurries an epoch. Beside that, a log under its least allowance was never trimmed, even if it held only dropped rows.

**Fix.** Once some worker has used a quarter of its reserve, the leader of users' tables declines writes as they arrive, without an
epoch. Only a first sending is declined, and a gateway believes that only if it has sent no other. A [deletion by keys](B28-full-disk-refuses-short-delete.md) and DDL still pass.
A full disk also trims a short log, if that takes little of the reserve.

**Test.** `BoundsTest.smallUpdatesLeaveAFullDiskEnoughOfItsReserveForADrop` and `FullDiskTest.aDropFreesALogThatIsTooShortToBeTrimmedOtherwise`.

**Left.** A disk that another program keeps filling takes the reserve too, as soon as it is opened. No commit can be stored without
some space.

**Cost.** One worker with a low reserve stops all updates, as it already stopped inserts. The messages between nodes have changed.
