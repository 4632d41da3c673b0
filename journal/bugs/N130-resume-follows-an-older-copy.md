# N130: a plain `RESUME` followed an older copy of PostgreSQL

**Found by** a tester of the operator's tools.

**How it showed.** The source rightly stopped at a promoted standby that had missed a sale. After `RESUME` it ran, with wrong rows for good.

**Cause.** The first attempt confirmed its position before it had compared the repeated stretch, and so moved the slot past the evidence.

**Fix.** Nothing is confirmed until the comparison has passed.

**Test.** `PostgresFaultsTest.anOlderCopyOfTheServerStopsTheSourceEvenIfItHasWrittenMore` resumes three times.
