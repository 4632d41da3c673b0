# C13: coordinators that missed a change never started

**Found by.** A tester of the operator's tools.

**How it showed.** A former coordinator that was down during the change exited with 70 if its options named the current ones. Once the first
coordinators were all replaced, a restart of all nodes with one lost disk never ended.

**Cause.** A log of the first era was refused if the options named other voters. Only a leader called silent nodes, and there is none while
a voter is missing.

**Fix.** Such a node waits, says why, and asks the coordinators in its options for the later era. Every coordinator calls the silent ones.

**Test.** `RestartRuleTest.aSoleVoterWithAnOldDiskWaitsForTheVotersThatItsOptionsName` and
`StallsTest.aCoordinatorThatHasLostItsDiskIsFoundWithoutALeader`.
