# L25: COMMIT reported no error after a driver had tried ROLLBACK TO

**Found by** a tester of migrations and rights.

**How it showed.** With pgjdbc's `autosave=always`, `commit()` returned normally and the rows were gone.

**Cause.** The driver hid the refusal, and `COMMIT` of a failed block is answered with a tag alone.

**Fix.** If a block has had a savepoint and then a `0A000`, its `COMMIT` fails with `25P02`.

**Test.** `TransactionTest.commitFailsIfADriverHasTriedToRollBackToASavepoint`.
