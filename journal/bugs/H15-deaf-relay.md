# H15: one relay that could not do its job stopped all commits

**Found by.** A tester of larger clusters.

**How it showed.** In a cluster with groups, a relay could not receive, or had no store and so knew no addresses. Nothing committed while
that lasted.

**Cause.** Any worker whose heartbeats arrived could be and stay the relay, and repeats went through it again.

**Fix.** A relay must be in service. Whenever a barrier or a placement has to be repeated for several workers of a group, the next worker
takes over as its relay.

**Test.** `StallsTest.aRelayThatCannotReceiveIsReplaced` and `aWorkerWithoutAStoreIsNotMadeARelay`.

**On busy CPUs.** One later run went 19 s without a commit, so the fix for far workers was suspected. A comparison did not bear that out.
With all 23 nodes on two CPUs, commits resumed after 6.3, 10.2 and 8.8 s on 21cc2202, and after 6.1, 9.1 and 6.1 s with that fix. Beside
four busy loops, in one run each, it took over 45 s and 11.3 s. Beside 16, neither confirmed a write in 45 s, and the newer did not even
without the cut.
