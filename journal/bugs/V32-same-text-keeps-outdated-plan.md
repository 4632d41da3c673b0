# V32: the same text did not repair a view that an earlier release had planned wrongly

**Found by.** A tester of the fixes.

**How it showed.** After the upgrade, such a view still differed from its query, and `CREATE OR REPLACE` with the same text
succeeded and did nothing.

**Cause.** Both texts were bound with today's planner, so the stored plan was never looked at.

**Fix.** A view of an earlier release is really replaced if its stored plan is not today's, or was fitted to kept state. It keeps
what fits, and never discards history for this. `RESUME` still leaves a healthy view alone.

**Test.** `RepeatedDefinitionsTest.theSameTextReplacesAViewThatAnEarlierReleasePlannedDifferently`.

**Cost.** The first run of a deployment script after the upgrade may backfill such views, or fail with `55000` and change nothing
if their history is gone.
