# H17: a large, far or quiet replica never got back in sync

**Found by** a tester of storage and a tester of larger clusters.

**How it showed.** A replica of 700 MB on a disk of 100 MB/s was fetched and thrown away again and again. A node that was 120 ms
away stayed out of sync while events flowed. After a quiet time a rebuild took many minutes. A worker that could not receive kept
its replicas.

**Cause.** The four had their own causes, and the tests for them showed more:

- Any step of over 3 s ended a transfer, such as the one fsync of a whole segment. A sender also refused an epoch that it had
  collected while the request was on its way.
- A transfer that outlasted the sender's log had to start again, and only 60 deltas were kept to bridge its end.
- A replica was admitted only with the very last epoch, and no commit waited for it.
- Each shard's export walked through every empty epoch, in frames that all shards share.
- A worker whose heartbeats arrived counted as a home for replicas.
- An outdated replica stayed until its successor was whole, which a disk over half full cannot hold.

**Fix.** In the same order:

- A receiver says twice a second that it is still there, from a loop that waits for no disk. Time spent on a node's own disk
  counts against nobody. The wait for a chunk doubles only when one arrives late, so a lost message still costs 3 s. An import
  syncs every 16 MiB.
- An export holds the log, within a quarter of the free disk, and goes on in rounds up to the latest commit. Early deltas are
  bounded in bytes.
- `Latecomers` holds commits for up to a second for replicas that have trailed by under a second at two reviews. A node that was
  waited for in vain gets a probation.
- Where the empty epochs would cost more than the replica, the sender writes a checkpoint and sends that.
- A worker that takes in no newer placement for 5 s counts as down for `Reassignment`.
- An import that runs out of room gives up the outdated replica.
- A worker reports the senders that leave it unanswered, and keeps asking them. With two of those that have replicas in sync, it
  counts as down for `Reassignment`.
- `FarWorkers` measures when each worker reports a commit. One that is always half a second later than the median leads nothing,
  and keeps only the replicas that no other can take.
- A probation lasts 5 minutes at most. Nothing shows that a slow disk has been repaired, so it can outlast the repair by that much.

**Test.** `CatchingUpTest`, `ProbationTest` and `TransferTest`. On real processes the replica of the slow disk was in sync after 21 s, the far node
after 7 s, and the 2,048 quiet replicas after 13 s.

**Tried in vain.** Forgetting a deaf worker's state whenever it seemed down passed the simulation. A real one refuses connections,
so it seems down between any two resting heartbeats, and its clock never ran out.

**Left.** A replica that changes faster than its link can carry never catches up.

**Cost.** Admitting a far replica delays commits once by its distance. From then on every commit waits for it, as for any replica in
sync. A tester measured a median lag of 1.2 s with one worker 350 ms away, while that still led shards. In a cluster of three
workers its replicas have nowhere to go, so each commit still waits for one round trip. A worker that stays sick now holds commits
back every 5 minutes. The messages between nodes have changed.
