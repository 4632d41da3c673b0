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

**The last three commits.** A worker that had restarted knew only its head less three epochs. So disks that lacked no more than that passed,
if all workers had restarted too. Until some worker writes something after a commit, its disk is the same as if that commit had never
happened. So the only fix is the one for [a sole coordinator](L4-sole-coordinator-old-disk.md): each worker notes each commit in its
file, and a commit is served once two replicas of every shard have.

A first attempt used that rule unchanged, and was left out for its cost. It would also have kept a restarted coordinator silent while a shard
lacks workers, although reads are promised then. The rule for several coordinators now asks only for the notes of such a shard's running
workers, and for at least one note. A follower that hears no worker goes by [what the leader serves](H31-followers-serve-the-floor.md). Only the
leader tells all gateways when a commit is released.

With that, `BuildsTableTest` failed: `tidemark.builds` dropped a view at its commit, a moment before queries saw it. It now goes by the
epoch that is served.

Its tests are `OldDisksTest.threeDisksThatLackOneConfirmedWriteAreNoticedAfterAllNodesHaveRestarted`, which got 1 of 2 rows before, and
`restartedCoordinatorsServeTheLastCommitFromOneWorker`.

**Cost.** One new kind of record, and one field in the placement. For each commit, every worker replaces a small file, which takes two
fsyncs, and sends one more report. Confirmations and freshness wait for that. In the simulation, with one of three nodes down and another
100 ms away, a write took 1.7 s instead of 1.2 s, and at 350 ms it took 10 s instead of 5.6 s. A tester slowed each fsync of real nodes, once for each build. At 200 ms a write took 1.2 s instead of 0.6 s,
and at 300 ms reads trailed by 2.3 s instead of 1.2 s. [The main job](../runs/cost-of-the-fixes.md) shows no clear cost. After `--lost-coordinators`, a surviving log that lacks a noted
commit now stops the cluster even if all workers have restarted.

## Old disks beside a newer worker that is down

One agreeing worker vouched for the log. So three old disks of four served 1 of 2 rows until the fourth node was heard. We had called that
unfixable, since they have the bytes of a cluster whose fourth worker has died. The design review of 0.4.0 pointed out that the cluster need not go on then.

**Fix.** In `RollCall`, a coordinator that has started waits for every worker to which its log gives a replica. It is spared that if a majority of the
coordinators is past its own roll call, or if a leader has called it to its seat. So one restart, a rolling one or a change of the coordinators waits for no dead worker.
`--lost-workers` on any one coordinator strikes workers off, and so does `--lost-coordinators` for its nodes. A worker answers from its notes while its store
is still loading or cannot be opened.

| Rejected | Why |
| --- | --- |
| One coordinator that has run on vouches | It may have been cut off during the lost commits. It now falls silent too, or as leader it would move the missing worker's replicas away. |
| Wait for a while, then go on | The same wrong answer, later. |
| Wait for every worker that was never removed | A machine that died weeks ago would hold up the start after a power cut. |

**Tests.** `OldDisksTest.oldDisksServeNothingWhileTheOnlyNewerWorkerIsDown` and `aCoordinatorThatSleptThroughTheLostCommitsDoesNotVouchForOldDisks` were written first, and got 1 of 6 rows.
Three more there cover restarts that must not wait. Five tests that start a cluster without some workers now name those as lost, and assert what they did before.

**Cost.** If a worker is lost for good while a majority of the coordinators restarts, as in a power cut, nothing is served until an operator says so.

**What is left.** A worker that had no replica when the disks were copied is not awaited, which is [L4](L4-sole-coordinator-old-disk.md). `--lost-workers` holds at each start until it is taken out. Ids are kept for 256 generations.
