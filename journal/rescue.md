# Repair never waits for a commit

**The problem.** Five classes each had a veto against needless moves, and the vetoes also held while nothing committed
([N61](bugs/N61-hung-disk-beside-a-dead-worker.md), [N62](bugs/N62-hung-disk-after-a-healed-cut.md), [N63](bugs/N63-returning-beside-a-deaf-worker.md)). In all three, the same faults
were mended within seconds if the ill worker was killed.

| Option | Why, or why not |
| --- | --- |
| Allow moves before a generation's first commit | A tester's patch did that, and left two of the three stalls. |
| A second planner that knows no veto | It would repeat the choice of spare workers, and could disagree with the first. |
| **Count a stuck worker as down** | Chosen. The way for a dead or cut-off worker has no veto, and is well tested. |

`Rescue` names a worker once a commit has been due for two silences, and for as long the worker's disk has hung, the leader's messages have not reached it, or it has been left out and has not
entered the generation. Any gain in what it has on disk starts the count anew, so a slow transfer goes on. It names nobody if over half seem stuck, or the rest could not commit.
A named worker is not taken back for want of others. Its shards are then short of a copy, which rolls the epochs back, admits workers on probation, and moves those shards.
What a commit needs has not changed, nor which replicas count as having an epoch.

`LastingFaultsTest` leaves its faults on: death, a freeze, a hung disk, deafness and isolation, in all ordered pairs among four and five nodes, and after a healed cut among three.
