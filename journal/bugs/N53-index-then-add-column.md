# N53: an index before ADD COLUMN stopped every commit

**Found by** a tester of release 0.6.0's schemas and roles.

**How it showed.** `BEGIN; CREATE INDEX …; ALTER TABLE … ADD COLUMN …; COMMIT` rolled every epoch back, also after a restart.

**Cause.** The transaction's build held the index with the new column, while the table lacked it until the commit. A lane threw as it made its parts, where nobody was blamed, so the worker retried for ever.

**Fix.** A staged index has the columns that its table has, and is widened when it is published. A lane's dataflow is made inside the guard that finds what does not compile, so such a build that 0.6.0 has left fails. [Every failure now removes something](../failures-that-repeat.md).

**Test.** `index-then-add-column.case`, `CulpritSearchTest` and `ThrowingPartsTest`.
