# V31: tidemark.failures counted rows that were gone

**Found by** a tester of bursts and replacements.

**How it showed.** After five kinds of error in one view, the count stayed above 0 although all rows had been deleted.

**Cause.** `ViewErrors` adds a fifth cause to the fourth. A later retraction could go to a cause that had fewer rows, and what was
left of it was dropped.

**Fix.** `ViewErrors.bounded` takes a retraction from any of the causes that are listed, so the total stays exact.

**Test.** `SkippedRowsTest.rowsWithManyKindsOfErrorAreCountedUntilTheyAreGone`.
