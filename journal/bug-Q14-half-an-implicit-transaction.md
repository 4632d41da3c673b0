# Q14: a query after DDL commits the first half of its string

**Found by** the review of 14958fd2.

**How it showed.** In `CREATE TABLE …; INSERT …; SELECT …; …` an error after the query left the first statements committed,
although a transaction is said to be atomic.

**Cause.** No query could see DDL or writes that had not committed, so an implicit transaction committed before any query.

**Fix.** Such a query now runs at the transaction's epoch, with the transaction's catalog. `OwnRows` puts the stored rows, less the removed
ones and plus the added ones, in the place of each written table. Queries of the catalog, and calls such as `set_config`, commit nothing either.

**Test.** `AllOrNothingTest.queriesAfterDdlSeeTheWritesOfTheirStringAndCommitNothing` and
`aFailureAnywhereInAnImplicitTransactionLeavesNothing`.

**Still open.** The string still commits early where only the workers can give the answer: for a new view, a view over a written table, a
relation after `ADD COLUMN` or `ALTER SOURCE`, a system table, or more than 4 MiB of writes. clients.md has the whole list. Any later error then
says so with `40003`. A block between `BEGIN` and `COMMIT` is always atomic.

**Tried in vain.** These were weighed and not built. A view that is still hidden does not get its transaction's writes before the commit. A
transaction's writes reach the shard before its DDL takes effect, so they cannot have a new column. To change either, workers would have to keep
state that only one session sees, and take it back. To refuse these statements would break `ADD COLUMN; UPDATE` and other migrations in one string,
which the manual offers and which succeed today.

**Cost.** A query of a table that its string has written scans that table, even for one key. Statements after the query are now part of a larger
transaction, so they can conflict, and have its limits.
