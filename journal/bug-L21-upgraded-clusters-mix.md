# L21: two clusters of release 0.1.0 mixed after the upgrade

**Found by.** A tester of the operator's tools.

**How it showed.** A worker of a cluster joined its restored copy, and its gateway answered with the rows of the original.

**Cause.** All folders of 0.1.0 count as one creation.

**Fix.** Coordinators ignore a worker that has replicas, no [generation id](bug-L5-mixed-histories.md), and no place in their placement.
They do not answer its gateway, and it serves no replica until it has been given a placement. From its first generation under this release on, the ids tell the two
clusters apart.

**Test.** `OldDisksTest.aWorkerOfAnotherClusterWhoseFolderDoesNotSaySoIsLeftOut`.

**Tried in vain.** At first only the worker was refused. Its gateway still got a lease and announcements, so `tidemark.nodes` showed the node as up.

**A sibling, tried in vain.** Another tester of the operator's tools showed that a stray which has already run under this release is taken
for proof of an old log, and stops the healthy cluster. I had a worker with no place and another history count as a stranger there. A tester
of that fix showed that this brought [L4](bug-L4-sole-coordinator-old-disk.md) back: the workers that joined after a coordinator's old copy was taken look just the same,
so it served 1 of 21 rows. The fix is undone.

**The sibling's fix.** Something does tell them apart: the epoch from which the first generation went on. It is zero in a cluster that was
created, and the backup's epoch in a restored one, and an old log has the same as its later self. The lineage has always had it. A worker now
keeps it in its file `generation`, and one that has another is a stranger, whatever its name. `RestoreTest.aWorkerOfTheOriginalDoesNotStopTheRestoredCopy`
shows it. That costs one more field in the file and in each report.

**What is left.** A folder that has never run under this release has no such note. If its node has a namesake in the other cluster, it stops that
cluster if it knows of a commit which that lacks, and otherwise passes. Two copies of one backup have the same first epoch, and a lineage forgets it
after 256 recoveries.
