# H15: one relay that could not do its job stopped all commits

**Found by.** A tester of larger clusters.

**How it showed.** In a cluster with groups, a relay could not receive, or had no store and so knew no addresses. Nothing committed while
that lasted.

**Cause.** Any worker whose heartbeats arrived could be and stay the relay, and repeats went through it again.

**Fix.** A relay must be in service. Whenever a barrier or a placement has to be repeated for several workers of a group, the next worker
takes over as its relay.

**Test.** `StallsTest.aRelayThatCannotReceiveIsReplaced` and `aWorkerWithoutAStoreIsNotMadeARelay`.
