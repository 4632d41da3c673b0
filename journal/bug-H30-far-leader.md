# H30: a far leader keeps the lead, and the tables trail

**Found by** a tester of the core.

**How it showed.** With the leading one of three nodes 450 ms away each way, the median lag was 3.3 s. With a follower that far away it was
1.1 s. No answer was wrong.

**Cause.** [`FarWorkers`](bug-H17-replica-never-in-sync.md) compares each worker with the median, as the leader sees them. From a far leader most are
late, so none stands out.

**Not fixed.** No attempt was made in code. The leader could step down when most workers are much later than its own. But it sees the same
when all nodes are far from each other, or when the others are overloaded, and there the lead would go round for nothing. Telling those
apart takes the followers' round trips to each other, which nobody measures.

**Test.** The expected failure `faults/far-leader-makes-tables-stale.py`.
