# Three leads about prepared statements that are no bugs

**Found by** testers, as suspicions. Each was run on real nodes, and the first two also on PostgreSQL 15.

**A timestamp literal follows a later `SET TIME ZONE`.** It does, and [the manual](../../docs/time.md#time-zones) lists
that as a difference. PostgreSQL keeps the zone of `Parse` or `PREPARE` only until it analyses the statement again: after an `ALTER TABLE`, it
too read the literal in the new zone. Tidemark has no `PREPARE` statement.

**psycopg 3.2 gets `26000` after pipelines.** It does so on PostgreSQL too. Of 225 random sessions with errors and rollbacks in pipelines, 62 got it there and 69 here.
The outcomes vary from run to run: 33 of 300 sessions differed between the two servers, and 32 between two runs on PostgreSQL.
The driver enters a statement's name in its cache before the server has answered the `Parse`, which an earlier error can skip.

Without a driver, 18,000 random pipelines of `Parse`, `Bind`, `Close`, `ROLLBACK` and `DEALLOCATE` never differed in a `26000`. They differed only in
which error comes first. A name that is taken gives `42P05` here even if the text is wrong or the transaction has failed, and a failed transaction
gives `25P02` at `Execute` instead of `Bind`.

**An error in `Bind` after a pipeline's early commit might hide that commit.** It does not. On three nodes, a pipeline wrote, created a table, queried it, and then sent one of 14 faulty endings,
such as a malformed value, a wrong number of parameters or a portal's name twice. Eleven gave `40003`, which named the cause and said that the changes had been committed, and they had.
A bad value for the first query and an unknown statement gave their own codes, and nothing was committed. After an explicit `COMMIT`, a bad value gave its own code too.
