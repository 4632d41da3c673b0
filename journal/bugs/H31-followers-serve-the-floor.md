# H31: followers that heard no worker served old epochs

**Found by** a tester of the fixes, in the fix for [L5](L5-mixed-histories.md). No release has it.

**How it showed.** A gateway could not reach the leader, and the followers could not reach the workers. Its writes took 14 to 18 s, and its
reads trailed by 4 s.

**Cause.** Such a follower hears of no worker's note, so it served only the floor. But the floor waits for that very gateway, for up to 4 s.

**Fix.** A coordinator's heartbeat names the epoch that it serves, and a follower serves at least what the leader does.

**Test.** `OldDisksTest.followersThatHearNoWorkerServeWhatTheLeaderServes`, whose five writes took 64 s before.

**Cost.** One field. Under those two cuts, the gateway hears of a commit up to a heartbeat late.
