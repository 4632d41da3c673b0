# M5: one UPDATE with long values killed two nodes

**Found by.** The review of 14958fd2.

**How it showed.** Setting an array of 30,000 integers in 2,000 rows, or a condition of many long strings, filled the heap of one
leader after another.

**Cause.** Expressions ran on whole batches, and a batch was encoded before its size was checked.

**Fix.** Expressions run on at most 32 rows (see H1), and on one after a run that has made long values. `RowLog` encodes long rows
a few at a time, so the budget stops a statement early.

**Test.** `WritesTest.anUpdateStopsBeforeItHasMadeManyLongValues`.
