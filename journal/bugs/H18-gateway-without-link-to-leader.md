# H18: waits and streams hung on a gateway that could not reach the leader

**Found by** a tester that checked a record against the promises.

**How it showed.** Queries worked, but `wait_for_offset` never returned and subscriptions ended.

**Cause.** Only the leader sent epochs unasked.

**Fix.** A follower answers a heartbeat with its newest epoch, if the gateway is behind it.

**Test.** `HeldEpochsTest.aGatewayThatTheLeaderCannotReachStillHearsOfCommits`.
