# H33: with one node down and another far away, writes take many round trips

**Found by** a tester of the fixes to storage, as a lead.

**How it showed.** One of three nodes was killed, and another was 350 ms away each way. An insert took 9.9 s, and 1.1 s with the third node running. In the
simulation at 700 ms, writes took 22 s and some failed. No answer was wrong.

**Cause.** Every commit needs the far worker, so nothing can be moved away from it. One write took some fourteen round trips.
[L5's notes](L5-mixed-histories.md) raised the time in the simulation from 5.6 to 10 s, and stay, since they prevent a loss.

**Halved.** A trace showed two round trips to confirm the statement's epoch, and two to confirm another before the write was sent. The write then came too late, since the gateway's
newest epoch was already older than its validity of 2 s. Committing that refusal took five, and the second try five more.

The validity now grows with the round trip to the coordinators, and a gateway that has only just confirmed an epoch does not do so again. In `FarNodesTest` a write takes 4.9 s.

**One less.** The far coordinator learns first that an epoch may be served, so every round of confirmation named a newer epoch, and a second round told it to the very coordinator
that had named it. That answer now counts in the second round, if no new query has joined. The script's median insert takes 4.1 s, in one run.
`FarNodesTest.aQueryThatNeedsAFarCoordinatorTakesOneRoundTrip` took 1.4 s for a query without this.
The Spin models `rising` and `eras` have the shorter round, and epochs still rise in both. They fall if the answer may count for a later epoch than it named, or if a new query may join.

**Still open.** The script asks for under five round trips, but only the wait for a place guards no promise. Six are left: one to confirm, one to wait for a place among the epochs in flight, one each to store, commit and note, and one to make the write visible.

**Test.** The expected failure `faults/far-worker-beside-a-dead-one-slows-writes.py`.
