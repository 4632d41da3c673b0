# B32: a node that restarted at once paused commits

**Found by.** The simulation of a rolling restart, once other fixes had changed its timing.

**How it showed.** Commits paused for 1.2 s and an epoch was rolled back, in one seed of six. No answer was wrong.

**Cause.** The node was back within one epoch. Its disk had the last commit, so it was taken in sync. But the next epoch had been sent to
its former process, and the commit waited for it.

**Fix.** A restarted worker is not admitted before the epoch that was open at its return has committed, or for a second at most.

**Test.** `InterruptionsTest.aRollingRestartGoesUnnoticedAndOnlyANewLeaderStartsAGeneration`, unchanged.

**Tried in vain.** The first guess was that the node had been let stop too early. Waiting longer for it changed nothing.
Nor was it enough to wait for the epochs that were closed at its return.
