# R49: many reads of pg_stat_activity at once killed a node

**Found by** the review of 5b9c50d9.

**How it showed.** 400 readers beside 8,000 sessions filled the heap of a node of 1 GiB.

**Cause.** Each read had every gateway list its sessions, sent the lists through a coordinator, and made rows of them. Nothing counted any of that.

**Fix.** A gateway has one list under way, and all who ask meanwhile share the next, so no list is older than its query. The rows of every system table now count toward the memory of the query that holds them.

**Test.** `SessionListsTest`.

**Cost.** A read can wait for two lists. Hundreds at once can get `53000`.
