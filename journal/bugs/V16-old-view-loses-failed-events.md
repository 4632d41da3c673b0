# V16: replacing a view of release 0.1.0 lost the events that had failed in it

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** After a failing expression was dropped, the events that it had failed were not counted, although Kafka had
them.

**Cause.** Release 0.1.0 counted no rows that it skipped or stored under a key, and no count was taken for none.

**Fix.** For state from that release, `KeptFailures.holds` assumes that rows have failed wherever they can. Such an operator is
backfilled, or the statement gets `55000`.

**Test.** `KeptStateTest.aViewOfTheFirstReleaseMayHaveFailedRowsThatItNeverCounted`.

**Cost.** Dropping an expression that can fail from such a view needs history even if it never has failed.
