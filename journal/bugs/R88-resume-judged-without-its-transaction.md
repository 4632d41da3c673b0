# R88: a sink's RESUME was judged without its transaction

**Found by** a tester of the sinks.

**How it showed.** In a restored cluster, `SET (brokers = …)` and `RESUME` in one string were refused for the old address. `RENAME` and `RESUME` skipped the check for a topic that is ahead.

**Cause.** Each statement was checked against the catalog from before the transaction. So were those of backups, and a `CREATE` after a `DROP`.

**Fix.** `OutputStarts` follows the transaction's statements, and sinks and backups are checked as it leaves them.

**Test.** `SinkHistoriesTest.aResumeIsJudgedWithTheRestOfItsTransaction`, which failed without the fix. `BackupOwnersTest.oneTransactionHandsAPrefixToAnotherBackup` guards against a needless refusal.

**Cost.** None.
