# L21: two clusters of release 0.1.0 mixed after the upgrade

**Found by.** A tester of the operator's tools.

**How it showed.** A worker of a cluster joined its restored copy, and its gateway answered with the rows of the original.

**Cause.** All folders of 0.1.0 count as one creation.

**Fix.** Coordinators ignore a worker that has replicas, no [generation id](bug-L5-mixed-histories.md), and no place in their placement.
They do not answer its gateway, and it serves no replica until it has been given a placement. From its first generation under this release on, the ids tell the two
clusters apart.

**Test.** `OldDisksTest.aWorkerOfAnotherClusterWhoseFolderDoesNotSaySoIsLeftOut`.

**Tried in vain.** At first only the worker was refused. Its gateway still got a lease and announcements, so `tidemark.nodes` showed the node as up.

**A sibling.** Another tester of the operator's tools showed that a stray which had already run under this release was taken for proof of an old
log, and stopped the healthy cluster. In a cluster that 0.1.0 created, a worker with no place and another history now counts as a stranger
(`OldDisksTest.aWorkerWithAnotherHistoryAndNoPlaceStopsNoClusterThatCannotTellItsOwn`). Such a cluster's old disks are therefore noticed only
through workers that its log knows.

**What is left.** A folder of 0.1.0 whose node has a namesake in the other cluster is noticed only if it knows of a commit that this one
lacks. Nothing else in it differs.
