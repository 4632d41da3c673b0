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

With several coordinators, a worker that has restarted knows only its head less three epochs. So disks that lack no more than that pass,
if all workers have restarted too. The simulation shows it: 21 of 22 rows.

**Tried in vain.** Until some worker writes something after a commit, its disk is the same as if that commit had never happened. So the only
fix is the one for [a sole coordinator](bug-L4-sole-coordinator-old-disk.md). Switched on for all, it made that test pass, and the tests of old disks
and interruptions too. I did not keep it. Every write would wait for a second round of fsyncs. By the code, a coordinator that restarts would also answer
no gateway while one shard lacks its workers, although reads of the other shards are promised then.

**Cost.** One new kind of record, and one field in the placement.
