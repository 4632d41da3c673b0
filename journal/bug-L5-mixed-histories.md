# L5: coordinators with old disks mixed two histories

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Three nodes returned with old disks, and a fourth with a newer one. All were `up`, and gateways gave different answers.
With only the coordinators old, the workers crashed at each start.

**Cause.** The new history used the lost one's generation numbers, so the fourth worker's replicas counted as in sync.

**Fix.** Each generation has a random id, which the `Lineage` and each worker's file `generation` keep. A worker follows no placement that
lacks what it knows. The leader logs `WorkersAhead`, and from then on no coordinator answers or leads, through any restart, until those
workers' folders are emptied or the right disks are back. Going through the log also settles who may judge: a follower or a deposed leader
trails as a matter of course, but its record never commits.

**Test.** `OldDisksTest.aHistoryThatWentOnFromOldDisksStopsWhenAWorkerOfTheLostOneReturns`.

**What is left.** If a majority of the coordinators and two replicas of every shard are all old, the cluster runs until a newer worker is
heard. Those nodes have the very bytes of a cluster whose other workers have died, which must go on. Ids are kept for 256 generations.

**The last three commits.** A worker that had restarted knew only its head less three epochs. So disks that lacked no more than that passed,
if all workers had restarted too. Until some worker writes something after a commit, its disk is the same as if that commit had never
happened. So the only fix is the one for [a sole coordinator](bug-L4-sole-coordinator-old-disk.md): each worker notes each commit in its
file, and a commit is served once two replicas of every shard have.

A first attempt used that rule unchanged, and was left out for its cost. It would also have kept a restarted coordinator silent while a shard
lacks workers, although reads are promised then. The rule for several coordinators now asks only for the notes of such a shard's running
workers, and for at least one note. A follower that hears no worker goes by [what the leader serves](bug-H31-followers-serve-the-floor.md). Only the
leader tells all gateways when a commit is released.

With that, `BuildsTableTest` failed: `tidemark.builds` dropped a view at its commit, a moment before queries saw it. It now goes by the
epoch that is served.

Its tests are `OldDisksTest.threeDisksThatLackOneConfirmedWriteAreNoticedAfterAllNodesHaveRestarted`, which got 1 of 2 rows before, and
`restartedCoordinatorsServeTheLastCommitFromOneWorker`.

**Cost.** One new kind of record, and one field in the placement. For each commit, every worker replaces a small file, which takes two
fsyncs, and sends one more report. Confirmations and freshness wait for that. In the simulation, with one of three nodes down and another
100 ms away, a write took 1.7 s instead of 1.2 s, and at 350 ms it took 10 s instead of 5.6 s. A tester slowed each fsync of real nodes, once for each build. At 200 ms a write took 1.2 s instead of 0.6 s,
and at 300 ms reads trailed by 2.3 s instead of 1.2 s. [The main job](cost-of-the-fixes.md) shows no clear cost. After `--lost-coordinators`, a surviving log that lacks a noted
commit now stops the cluster even if all workers have restarted.
