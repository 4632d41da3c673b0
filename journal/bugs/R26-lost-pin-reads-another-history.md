# R26: a lost pin read another history's rows

**Found by** the fixer of [the same fault in sinks](R26-sink-skips-writes-after-lost-commits.md).

**How it showed.** A node went back to an old disk. Of 50 pins that clients held from before, 46 were granted again, and `read_epoch` gave the new history's rows.

**Cause.** A pin is a bare number, and a cluster counted on from the last commit that it knew.

**Fix.** Every generation's first epoch takes its number from the agreed clock, at ten for each millisecond. No cluster commits that fast, so no earlier history has reached the number.
It has to be every generation, since a cluster whose disks are all old cannot know that. This also tells a new cluster from one that it replaces.
If the numbers are ahead because the clocks once were, they still skip the time since the last commit.

Several places had counted epochs by their numbers:

- A replica looked for its next delta, a shard's new leader for the last one, and a large write for its prior version, one number away. The barrier now names the epoch before.
- A restarted worker took its head minus three for committed, which would have stopped the cluster as too old.
- A transfer or a backup would have sent whole shards after each recovery, and a pin would have ended its wait at once.
- A sink's position of 0.4.0 was ahead only while the cluster's numbers were lower. It is now compared with the last epoch before the upgrade.
- A sink's span that ended at a recovery could be forgotten before its outbox had heard of that. A reader of the tests found this. It has a unit test (`SinkCommitTest`), but was not shown on a cluster.

**Not taken.** Pins that name their generation change what clients store, and differ from `current_epoch()`. Numbers that count from the cluster's birth would stay
short for some weeks, and then overflow a client's `int` at a failover.

**Test.** `EpochNumbersTest`, whose three cases failed first, and `TransferTest.theNumbersThatARecoverySkipsDoNotCountAsMissedEpochs`.

**Cost.** Epochs have 14 digits, and their difference no longer counts commits across a recovery. They were always `bigint`, and are still exact as doubles.

**Limit.** If the clocks go back with the disks, to within the few seconds that the lost numbers stand for, nothing is left to tell the histories apart.

**The benchmark's checker** took the skipped numbers for epochs that its polls had missed, so it could call no answer wrong that spanned a recovery.
No client can tell the two apart. The leader now logs each generation's first epoch with the one before it, and `Succession` reads that. Taking every large gap for a skip
would have blamed right answers of an epoch that no poll saw. `CheckerTest` has both cases.
