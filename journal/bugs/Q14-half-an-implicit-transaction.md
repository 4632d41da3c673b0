# Q14: a query after DDL commits the first half of its string

**Found by** the review of 14958fd2.

**How it showed.** In `CREATE TABLE …; INSERT …; SELECT …; …` an error after the query leaves the first statements committed,
although a transaction is said to be atomic.

**Cause.** A query cannot see DDL or writes that have not committed, so an implicit transaction commits before it.

**Tried in vain.** In d7fd61db such a query ran at the transaction's epoch, with its catalog. In the plan, each written table became the stored
rows, less the removed ones and plus the added ones. That made the string above atomic. It could not serve a new view, a view over a written table
or a write after `ADD COLUMN`, since only workers can compute those.

A tester then found strings that had worked and now failed, because their DDL was still pending after the query. A later `ADD COLUMN`, `BEGIN` block,
`SET read_epoch` or second replacement was refused. An upsert that was read back after `CREATE TABLE IF NOT EXISTS` got `40001` in over half of its
runs, from four clients. Those strings run without any error far more often than they fail halfway, so the change was undone.

To refuse all such strings would break `ADD COLUMN; UPDATE` and other migrations, which the manual offers.

**Fix.** The early commit stayed through 0.3.0. It now happens only when [nothing but queries remains](../implicit-transactions.md).
