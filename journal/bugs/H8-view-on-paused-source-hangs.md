# H8: a view with `history = 'available'` waited for ever on a paused source

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** Retention had removed events that the paused source had not read, and `CREATE` never returned.

**Cause.** The view started at the log's start, beyond the source's own offset, and so never became level with it.

**Fix.** The build fails with `55000`, and says to resume the source.

**Test.** `WholeVersionsTest.aViewDoesNotWaitForAPausedSourceWhoseUnreadEventsAreGone`.
