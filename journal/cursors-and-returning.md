# Cursors, `RETURNING`, `CREATE TABLE AS` and comments

Tools failed at their first statement for lack of these. Each is built from a part that was there, and `tools.txt` compares all with PostgreSQL 15.

**A cursor is a query that rests.** The design review proposed a named portal. But a `FETCH` has its own formats and its own portal, so the cursor lives in the session, and `FETCH` is an ordinary statement whose plan gets its columns from there. It therefore passes the same check of rights as any statement, for the role that declared it. A `FETCH` that is cut short ends its cursor, since going on would skip rows silently.

PostgreSQL computes a cursor `WITH HOLD` at the commit. Django uses one for results that do not fit its memory, which would not fit the gateway's either. So it keeps its epoch instead, and counts as an open transaction for the limits and the idle timeout.

**`RETURNING` runs at the gateway.** A lone write normally runs in the tables' shard, whose answer is one number that is kept for retries. Rows there would have changed a stored format and grown the receipts. The gateway already finds rows itself for transactions and long writes, so `RETURNING` takes that way: a conflict is tried again, and then reserves the table. The cost is that a contended row gets one such write in an epoch, where the shard applies many without `RETURNING`. Twelve clients got 120 numbers from one row in 5 s, without an error, in one run on a very busy machine.

**`CREATE TABLE AS` is a `CREATE` and an `INSERT` in one transaction,** which could already commit together. No coordinator knows of it.

**Comments lie beside the relations, by id,** as privileges do and for the same reasons: they must outlive a replacement, and not conflict with one.

**`name[]` is a mark on an array,** given only where a name column of `pg_catalog` is collected as it is. Typing all such columns as `name` would have changed the columns of stored views. The first version also marked `array_agg(attname::text)`, since that cast changes nothing, and asyncpg then looked the type up for ever.
