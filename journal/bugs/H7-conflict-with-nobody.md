# H7: 40001 came with no other session, so retries never ended

**Found by.** The review of 14958fd2.

**How it showed.** An upsert followed by ADD COLUMN in one transaction never committed. A copied duplicate after `ON CONFLICT DO
NOTHING` got `40001`.

**Cause.** `Merge` refused a clause that was bound for fewer columns. Any duplicate in a table with a conditional upsert was taken
for a conflict.

**Fix.** `Merge` widens the clause: a stored row keeps its later columns, and a new one gets what all rows got. A duplicate is a
conflict only if the table has got one of those keys since the epoch.

**Test.** `upsert-then-add-column.case`, `ConflictTest.aLoneUpsertOutlivesANewColumn` and
`WritesTest.aCopiedDuplicateAfterAnUpsertIsNoConflict`.
