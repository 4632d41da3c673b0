# H16: a cut-off leader kept the lead, and a cut outlasted its repair

**Found by.** A tester of larger clusters.

**How it showed.** A leader that was cut off from the workers alone committed nothing. After a cut between two zones, commits stayed stopped
for a minute beyond the repair.

**Cause.** The lead was handed on only for SIGTERM or Kafka. The wait for lost messages doubled up to 256 s.

**Fix.** `WorkerReach` hands the lead on if commits have waited 4 s for workers while another coordinator hears more of them, or if most
workers do not take its placements. The wait for messages stops doubling at 16 s.

**Test.** `StallsTest.aLeaderThatIsCutOffFromTheWorkersAloneHandsOn` and `aLongCutBetweenWorkersDoesNotOutlastItsRepair`.

**Two zones.** Commits also waited while two zones that the leader hears could not reach each other. Each rollback blamed one worker, whose
probation was over before the rest of its zone had been blamed. Once a rollback has not helped, `StallDetector` now goes on picking the worker
with the most complaints until none is left, unless that takes over half of them. The test is
`StallsTest.commitsGoOnWhileTwoOfThreeMachinesCannotReachEachOther`. Commits still pause for a few seconds each time that the probation ends
while the cut lasts.
