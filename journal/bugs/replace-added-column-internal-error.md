# A replacement that read an added column failed with an internal error

**Found by.** `EvolutionTest`, and two testers of the fixes.

**How it showed.** After `ADD COLUMN`, `CREATE OR REPLACE` of a view that used the column gave `40003`.

**Cause.** The fix of B7 mapped the new plan's columns through those of the old scan, which has fewer.

**Fix.** Scans are matched with the columns that they have now.

**Test.** `KeptStateTest.aNewConditionOnAnAddedColumnNeedsHistory`.
