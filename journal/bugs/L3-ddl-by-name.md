# L3: a transaction's DROP or RENAME hit another table

**Found by** the review of 14958fd2.

**How it showed.** Another session renamed the table away and created a new one before the commit, which then dropped the new one.

**Cause.** The statements ran again at the commit, by name.

**Fix.** Each step notes which relation each of its names meant, or that it meant none. If that has changed, the commit gets
`40001`. This covers `DROP`, `RENAME`, `ADD COLUMN`, `ALTER SOURCE`, `GRANT` and `REVOKE`, also in a block with a single
statement.

**Test.** `ConcurrentDdlTest.aStatementNeverHitsARelationThatHasTakenItsName`.

**Cost.** Transactions that used to act on a name's new owner must be run again.
