# H30: a far leader keeps the lead, and the tables trail

**Found by** a tester of the core.

**How it showed.** With the leading one of three nodes 450 ms away each way, the median lag was 3.3 s. With a follower that far away it was
1.1 s. No answer was wrong.

**Cause.** [`FarWorkers`](H17-replica-never-in-sync.md) compares each worker with the median, as the leader sees them. From a far leader most are
late, so none stands out.

**Rejected: step down when most workers are late.** The leader sees the same when all nodes are far from each other, or when the others are overloaded.
There the lead would go round for nothing.

**Fix.** The coordinators' heartbeats echo each other, so each knows its round trip to a majority, and tells the others. No two clocks are compared. The trip to itself is taken off, so that a
busy leader does not seem far. A leader hands on once most workers have been late, and another coordinator half a second nearer, for 4 s.

**Test.** `FarNodesTest`, which also has the case in which all are far.
