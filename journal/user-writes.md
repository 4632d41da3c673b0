# How users' writes run

**Problem.** Writes to users' tables must do three things that pull apart. Concurrent statements that say `SET n = n + 1` must all count. A
statement inside a transaction must report its row count at once. And a transaction must commit whole in one epoch, although its client may
think for minutes while epochs go on.

**Today.** One worker runs all writes in order. A lone statement runs there on the latest rows, while a transaction reads one epoch and is
checked for conflicts at its commit. Later pages add [writes that span several epochs](staging-large-writes.md), [upserts](upserts.md) and
[DDL in the same commit](atomic-ddl.md).

## Options
These were weighed, not built.

| option | why not, or why |
| --- | --- |
| Evaluate every statement at the gateway, and check for conflicts at commit | Two increments in one epoch conflict, so a hot counter fails most of the time. |
| Send a transaction's statements at commit, and run them on the latest state | The row counts that the client was told could turn out false. |
| Lock rows at the sequencer | Locks must survive its failure and expire with their gateway, and a waiting writer needs deadlock detection. |
| **A lone statement runs on the latest state; a transaction is checked at commit** | Chosen. The sequencer keeps nothing between requests. |

## The design
All users' tables lie in the singleton shard, whose leader runs one request after another. Every
write becomes, for each table, rows to remove and rows to add. All checks come before the first
change, so there is nothing to undo.

- A lone UPDATE or DELETE travels as a statement, [unless it is long](containing-failures.md#writes). The leader finds its rows with the operators that
  queries use, by primary key where the condition allows.
- INSERT and COPY travel as rows. `INSERT ... SELECT` reads at the statement's epoch.
- A transaction sees its epoch, less the rows that it removed, plus its own, which it keeps in a
  table on the heap. It applies a condition only after it has dropped the removed rows: otherwise
  `DELETE WHERE n = 0` and then `UPDATE WHERE 10 / n > 1` would fail on a row that is gone.
- At commit, each removed row must still be stored exactly as it was seen, or the commit fails with
  40001. A taken key fails with 23505, at the statement if the transaction's epoch has it.
- COPY only encodes its rows. They are indexed if another statement on that table follows, so that a
  later DELETE cannot hide a duplicate key.

In release 0.1.0 one transaction could change 64 MB, or an eighth of the heap if that was less. Old and new rows counted,
with 16 bytes more for each. Inside BEGIN it could also keep only one row for each kilobyte of heap. A larger one is now
[staged](staging-large-writes.md), up to 4 GiB.

## Differences from PostgreSQL
- Conflicts are found by value. A row that others changed and changed back is no conflict.
- Keys are checked at the end of a statement, as if deferrable, so `SET id = id + 1` always works.
- `INSERT ... SELECT` from a table that the transaction has written, or from a view of one, is
  refused with 0A000, like any read after a write.

## Measurements
One thread of a scratch program on the real store, with a table of a million rows and no views. The
machine was busy (load 37 on 32 cores). COPY ran once, cold; the others are the last of three rounds.

| step | time |
| --- | --- |
| the leader runs `UPDATE ... WHERE id = 5` | 32 µs |
| the leader runs an UPDATE that scans the table and matches nothing | 59 ms |
| a gateway parses, binds and runs each of 10,000 updates by key in one transaction | 51 µs |
| the leader checks and applies a COPY of a million rows, 37 MB | 1.04 s |

The leader's times are spent inside an epoch, so before staging, a write near the size limit delayed that epoch by a
second or so for every view. Writes are planned afresh each time; 32 µs allows about 30,000 a second.

`PostgresAgreesTest` sends random writes, transactions and queries to both systems, and compares row
counts, classes of errors and rows. With `-Drounds=700`, which is 2,100 lone writes, 2,100
transactions and 8,400 queries, it found no difference. It runs no concurrent transactions;
`WritesTest` has those as stories.
