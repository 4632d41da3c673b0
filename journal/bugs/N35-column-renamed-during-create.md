# N35: a column that was renamed during `CREATE TABLE` was NULL

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** The statement waited for a migration's open transaction. The table then had NULL in that column of all rows.

**Cause.** A first copy filled missing columns with NULL, as a new snapshot does.

**Fix.** A copy may lose no column unless it is told so. The statement fails, and can be run again.

**Test.** `PostgresMigrationsTest.aColumnThatIsRenamedWhileItsTableIsCreatedFailsThat`.
