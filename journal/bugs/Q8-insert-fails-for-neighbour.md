# Q8: an INSERT failed with the error of the relation that was created next

**Found by.** The review of 14958fd2.

**How it showed.** A failing view, or a large write into the next table, made an INSERT in a transaction fail.

**Cause.** `EpochKeys` gave its own rows the table's id plus one, and passed on the errors of all relations.

**Fix.** It passes on only the table's own errors.

**Test.** `WritesTest.anInsertDoesNotFailForTheRelationThatWasCreatedAfterItsTable`.
