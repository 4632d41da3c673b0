# Q33: a write that read its session committed the DDL before it

**Found** while fixing [Q32](Q32-session-values-in-streams.md), by listing who else looks at a plan's calls.

**How it showed.** `CREATE TABLE …; DELETE … WHERE who = current_user; …` left the table behind when a later statement failed. Between
`BEGIN` and `COMMIT`, the `DELETE` got `0A000`. No release had this.

**Cause.** `PendingDdl` took any plan with a call on the session for a query, which [commits pending DDL](Q14-half-an-implicit-transaction.md).
Since [B20](B20-session-in-writes.md), writes have such calls too.

**Fix.** Only a query's calls count.

**Test.** `sql-session-values-after-ddl.case`.
