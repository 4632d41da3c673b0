# Q34: a query that was interrupted lost rows of a view

**Found by** a tester of the core, whose checker compares each view with its query.

**How it showed.** With no fault, one to three of some 25,000 reads gave no rows for a view of 500. The view had a formula over an aggregate. The empty result was
then shared, so one text stayed wrong while others were right. No release had this: it came with the fix of [H5](H5-costly-rows-outlast-timeouts.md).

**Cause.** A step that has taken 50 ms is interrupted, and called again on another thread. A busy machine or a pause is enough for that. Formulas over a view's
groups are computed while the stored rows are decoded, so decoding can be interrupted too. But `AdaptiveScan`, `Lookup` and `MergedRead` had already
counted those rows as delivered. None of the views in H5's test had such a formula.

**Fix.** All three keep their stored rows until these have been decoded. Workers were not affected, since they read an interrupted page again from its start.
The other operators were read for the same mistake, and 2,500 random queries over views with formulas were interrupted at each of their first 40 checks. Neither showed another.

**Test.** Six of the queries that `InterruptedQueriesTest` now has over `totals` and `sizes` fail without the fix. Three copies of the tester's script that shared three CPUs got
173 empty answers in 7,642 before it, and none in 7,598 after.

**Wrong guesses.** The first reports had replacements and other DDL beside them, which pointed at the shared results and at the directory of tables.

**Not taken.** Decoding without the limit is one line, but a view with a costly formula would then hold an event loop again.
