# L21: two clusters of release 0.1.0 mixed after the upgrade

**Found by.** A tester of the operator's tools.

**How it showed.** A worker of a cluster joined its restored copy, and its gateway answered with the rows of the original.

**Cause.** All folders of 0.1.0 count as one creation.

**Fix.** Coordinators ignore a worker that has replicas, no [generation id](L5-mixed-histories.md), and no place in their placement.
They do not answer its gateway, and it serves no replica until it has been given a placement. From its first generation under this release on, the ids tell the two
clusters apart.

**Test.** `OldDisksTest.aWorkerOfAnotherClusterWhoseFolderDoesNotSaySoIsLeftOut`.

**Tried in vain.** At first only the worker was refused. Its gateway still got a lease and announcements, so `tidemark.nodes` showed the node as up.

**A sibling, tried in vain.** Another tester of the operator's tools showed that a stray which has already run under this release is taken
for proof of an old log, and stops the healthy cluster. I had a worker with no place and another history count as a stranger there. A tester
of that fix showed that this brought [L4](L4-sole-coordinator-old-disk.md) back: the workers that joined after a coordinator's old copy was taken look just the same,
so it served 1 of 21 rows. The fix is undone.

**The sibling's fix.** Something does tell them apart: the epoch from which the first generation went on. It is zero in a cluster that was
created, and the backup's epoch in a restored one, and an old log has the same as its later self. The lineage has always had it. A worker now
keeps it in its file `generation`, and one that has another is a stranger, whatever its name. `RestoreTest.aWorkerOfTheOriginalDoesNotStopTheRestoredCopy`
shows it. That costs one more field in the file and in each report.

**The namesake.** A folder that only 0.1.0 or 0.2.0 has used has no such note. In its namesake's place it looked like a worker that had been
away, and was caught up from the other cluster's rows. Two of four gateways then counted 20 rows in a table with one.

Such a folder now gets its cluster's ids only after `AnonymousReplicas` has durably removed each replica that is behind, so those are copied in
full. The placement that decides must have been made with this process in view. At an ordinary upgrade all replicas hold the last commit, and
stay. The tests are `OldDisksTest.aNamesakeWhoseFolderDoesNotNameItsClusterIsRebuilt` and
`foldersThatDoNotNameTheirClusterKeepItsRows`.

If the stray knows of a commit that the log contradicts, in a generation from before the ids, it is surely of another history. It used to stop the
cluster, and is now left out with its folder whole (`HistoryCheckTest`). Rebuilding it would erase what is known to be another cluster's data. A sole
coordinator with no other worker then waits for a witness, as it does in a cluster of any later release.

**A wrong guess.** At first a worker that started late lost its replicas too, since the placement did not count on them. But a shard can start with
one replica. When that disk then failed, the late workers deleted the last two. Any replica that recovery would accept now stays
(`OldDisksTest.lateFoldersThatDoNotNameTheirClusterKeepTheLastCommit`).

**A stray coordinator.** All of the above looks only at workers, but a folder often holds a log too. With one of the original's three folders in its copy,
the restarted voters all adopted the stray's newer log, and every gateway served the original's rows. At first, voters of such clusters sent their log's first
epoch with each message, and ignored one that had another. But two copies of one backup have the same, and so do two clusters that were created.
They now send their log's random numbers instead: the workers' incarnations, which 0.1.0 already drew, and the generations' ids. Two voters that share none ignore each other
(`RestoreTest.aStrayCoordinatorDoesNotTakeOverARestoredCopy`). The price is that a log of the cluster's own is refused too, if it has no id and every worker has restarted since.
That node needs an empty folder. A voter without a log sides with the first that it hears, or it would give a stray its majority. Checking only the logs
in a survey's reports would not do, since a stray with the newest log is sent none.

**Rejected: a new creation at the upgrade.** The stray's folder would get it too, since it is upgraded in the same way. And coordinators whose disks
predate the upgrade would draw another, and shut out the very workers that can show their log to be old. A restore has drawn a new one since 0.2.0.

**What no rule can tell.** A stray that is ahead of the log has the same bytes as a worker of a cluster whose log is old. The cluster stops, loses
nothing, and names both causes.

**A stray with the right stamps.** A stray worker still passed if both clusters were stopped for the upgrade in the same generation, and within three epochs of each other.
Its folder holds no random number that the log knows, so only the rows can tell. A worker whose folder does not name its cluster now reads its replicas once as it loads them.
It reports sums of the rows' hashes for each epoch that may be the last commit, and gets the earlier epochs' sums from their changes. The sums are by relation, since
each replica collects dropped tables in its own time. Other folders read and report nothing.

`DigestCheck` lets no coordinator lead until the replicas agree. The leader logs the digests, and a worker that comes later with others is refused with its folder whole.
Without that record, an honest late worker would have to copy all its shards anew, since the others have moved on. The test is `StrayFoldersTest`.

A majority does not decide, since two strays would outvote the right folder. A lone replica waits until the shard's other workers have been heard. The price is that an upgrade with two
workers down may wait, until they return or start on empty folders.

If all the compared replicas of a shard are of one other cluster, nothing tells them from the right ones. That is a condition in the guarantees.

**Two corners, both real.** At first only the last commit was compared. A stray with the same rows there, and others at a pinned epoch, was admitted. Workers now report every epoch that
they hold, and the pins are compared too.

And 0.3.0 marks a folder as it enters a generation, without comparing. If that run committed nothing, a stray still had the right stamps, and nobody to be compared with. So a marked
folder reports its sums as well, until it knows of a commit in its generation. It needs no second replica. `StrayFoldersTest` has both cases.

**A name that was added again.** The first test above began to fail when timings shifted. The name had been added within a second of its removed process's last report, so that
report put it into the placement. The stray then passed for a namesake, and was rebuilt instead of refused. Coordinators now forget such reports as the name is added.

**A worker of another copy of one backup.** It has the same first epoch, so it passed for proof of an old log and stopped the running cluster. `RestoreTest.aStrayCoordinatorDoesNotTakeOverARestoredCopy` had been changed to
expect that. Its first assertion is back, and was seen to fail. A worker now notes its lineage's lasting id, and in a cluster of 0.1.0 a namesake with another is left out. That is safe since [the roll call](L5-mixed-histories.md):
a log from before the upgrade draws an id only after that very worker has agreed with it. A worker with no place still stops the cluster, because of L4. It costs one more field in the file `generation`.

`OldDisksTest.lateFoldersThatDoNotNameTheirClusterKeepTheLastCommit` starts three of five nodes again, with the others named in `--lost-workers`.

**What is left, and why.** Two situations give the same input. Clusters A and B of 0.1.0 have the same id, names and catalog, and stop at the same stamps with different rows. In the first, A's log is started beside B's workers.
In the second, A's clients had written what B's did, and it is started beside its own. The log holds no rows, and a worker's folder of 0.1.0 holds no random number that the log knows. So no rule can refuse the first and serve the second.
`upgrade/workers-of-a-twin-cluster-are-served.py` shows the first, with two clusters of one node.
