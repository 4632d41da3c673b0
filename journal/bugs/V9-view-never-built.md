# V9: a view was published without a backfill

**Found by** the review of 14958fd2.

**How it showed.** A transaction created a view and dropped its table with `IF EXISTS` and `CASCADE`. The table was renamed during
the commit, so the view stayed, empty.

**Cause.** As in L3, the statements found other relations when they ran again, and left behind a view that had never been staged.

**Fix.** The fix of L3 gives `40001`. A commit also refuses any relation that was not part of its build.

**Test.** `ConcurrentDdlTest.aViewThatWasNeverBuiltIsNotPublished`.
