# H16: a cut-off leader kept the lead, and a cut outlasted its repair

**Found by.** A tester of larger clusters.

**How it showed.** A leader that was cut off from the workers alone committed nothing. After a cut between two zones, commits stayed stopped
for a minute beyond the repair.

**Cause.** The lead was handed on only for SIGTERM or Kafka. The wait for lost messages doubled up to 256 s.

**Fix.** `WorkerReach` hands the lead on if commits have waited 4 s for workers while another coordinator hears more of them, or if most
workers do not take its placements. The wait for messages stops doubling at 16 s.

**Test.** `StallsTest.aLeaderThatIsCutOffFromTheWorkersAloneHandsOn` and `aLongCutBetweenWorkersDoesNotOutlastItsRepair`.

**What is left.** Commits still wait while two zones that the leader hears cannot reach each other.
