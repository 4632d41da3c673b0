# L1: a load into a table that another session made meanwhile was lost

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** One session loaded 100,000 rows after `CREATE TABLE IF NOT EXISTS`, and another created the table before the commit. The
commit succeeded, and stored none of the rows.

**Cause.** The table that was not created got id 0, which a large write also used to mean "skip these rows".

**Fix.** A transaction that writes fails with `40001` if a table that it meant to create exists by then. "Skip" has its own marker.

**Test.** `ConcurrentDdlTest.aTransactionThatWritesFailsIfTheTableThatItCreatesWasMadeMeanwhile`.
