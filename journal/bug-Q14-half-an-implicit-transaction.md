# Q14: a query after DDL commits the first half of its string

**Found by** the review of 14958fd2.

**How it showed.** In `CREATE TABLE …; INSERT …; SELECT …; …` an error after the query leaves the first statements committed,
although a transaction is said to be atomic.

**Cause.** A query cannot see DDL or writes that have not committed, so an implicit transaction commits before it.

**Tried in vain.** It was weighed and not changed. To keep such a string atomic, queries and workers would have to run on a
transaction's own catalog and rows. To refuse it would break `ADD COLUMN; UPDATE` and other migrations in one string, which the
manual offers and which succeed today.

**Still open.** The early commit remains, and any later error says so with `40003`. Q23 and B15 closed the two ways in which it
misled. A block between `BEGIN` and `COMMIT` is always atomic. The row's other two parts, a first view in an outage and the long
`UPDATE`, belong with backfills and with writes.
