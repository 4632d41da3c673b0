# An idle cluster with watermarks did not rest while Kafka was down

**Found by** a tester, as a lead that was traced later.

**How it showed.** The broker was killed just after an event. The cluster then committed 12 epochs a second, where it otherwise commits one in 5 s.

**Cause.** A rise of a watermark [waits for a later look at the topic](R74-unseen-partition-is-late.md), and the leader kept epochs coming until it was in force.

**Fix.** That wait keeps them coming only if the topic was seen in the last 5 s.

**Test.** `WatermarksTest.theClusterRestsWhileARiseWaitsForALogThatIsDown`, which was seen to fail first.

**Cost.** If nothing else happens when Kafka returns, that rise comes up to 5 s later.
