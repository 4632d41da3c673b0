# B22: `cluster up` started no node on a full disk

**Found by.** A tester of the operator's tools.

**How it showed.** It ended with a stack trace, although the nodes have a reserve.

**Cause.** It always rewrote `cluster.json`.

**Fix.** It does so only if that has changed.

**Test.** `MembershipTest.aGrowthThatWasInterruptedIsFinishedByTheNextCommand`.
