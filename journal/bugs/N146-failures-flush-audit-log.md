# N146: failures pushed a user's recent changes out of the audit log

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** With 9,990 changes and 20,000 refusals and failed logins, she erased the row of her `DROP` in 91 s.

**Cause.** While the largest author's changes were recent, nothing was evicted. So failures filled the log to its outer bound, at which that author lost rows.

**Fix.** Failures and older changes keep at most 10,000 rows among them, beside a largest author who must stay. It takes more than 20,000 changes in an hour to reach the bound.

**Test.** `AuditLogTest.failuresPushOutNoChangeOfTheLastHour`.

**Not chosen.** Evicting all failures and old changes first. One user's 10,000 changes would then erase everybody's history.
