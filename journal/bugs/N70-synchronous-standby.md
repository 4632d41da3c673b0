# N70: with a synchronous standby, the tables trailed by seconds

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** Under steady commits they trailed by 7 to 30 s.

**Cause.** Chunks waited until a query saw all transactions that had been read, and the newest always still waited for the standby.

**Fix.** Each chunk waits only for its own.

**Test.** `PostgresServersTest.aCommitThatWaitsForAStandbyHoldsNoEarlierOneBack`.
