# N250: two long upserts missed each other's rows

**Found by** the tester of writes, in the fix of [N161](N161-long-delete.md). No release has it.

**How it showed.** Two lone upserts of the same keys, with a `WHERE` of over 5,000 terms, each skipped the row that the other changed. Both succeeded.

**Cause.** The gateway merges such a clause, and sends only the rows that it has written. Nobody checked those that had failed the condition.

**Fix.** Such a statement requires that its table is unchanged since its epoch. After a conflict it [reserves the table](N251-long-upsert-starves.md).

**Test.** `StagedWritesTest.aLongUpsertConflictsOverARowThatItsConditionHasSkipped`.

**Cost.** Beside any writer of the table it runs twice, and that writer waits for the second run.

**What failed.** Sending the skipped rows as unchanged updates was dropped unbuilt: they would count as written.
