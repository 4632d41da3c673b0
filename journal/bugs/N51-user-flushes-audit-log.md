# N51: a user could push her own rows out of the audit log

**Found by** a tester who tried the leads from a review of release 0.6.0.

**How it showed.** 10,000 comments on a table of her own took 9 s, and the row of her `DROP` was gone.

**Cause.** The log is bounded, and the user with the most rows loses the oldest, however new that is.

**Fix.** A change stays for at least an hour, for which the log may grow to 30,000 rows. A user who is no administrator gets `54000` for DDL that would take her past 10,000 changes in an hour. So an hourly copy misses nothing of hers.

**Test.** `AuditLogTest.aUserCannotPushOutHerOwnChangesOfTheLastHour`.

| Option | Verdict |
| --- | --- |
| Count each kind of statement apart | She would flood with the kind that she wants to hide. |
| Drop the flood's newest rows | A change would be without its row. |
| Refuse once her oldest row is recent | Beside a hundred other users, her share of the log is less than one deployment. |

**Left.** Three such users together, or an administrator, can still reach the bound within an hour.
