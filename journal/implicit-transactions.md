# A query string or a pipeline is one transaction

**Problem.** Two bugs came from treating statements without `BEGIN` as a looser kind of transaction.

- F1: each read got the newest epoch, and a last `UPDATE` or `DELETE` ran on the latest state. `SELECT n FROM queue; DELETE FROM
  queue` deleted confirmed rows unread, and two sales from a stock of 10 left 9.
- [Q14](bugs/Q14-half-an-implicit-transaction.md): a statement that needed the DDL before it committed the first half of its string.

**Rule.** A statement is *alone* if it is the last before the string's end or the Sync, and its transaction has no epoch yet. Every
other statement keeps its epoch, by the same code as after `BEGIN`. That replaced a list of the writes that an earlier read "bears
on", which had lacked `UPDATE` and `DELETE`.

A point query on the short path never reaches this code. Elsewhere a lone query looks at the type of the next message, and takes no
hold. Unlike a write it does not wait for that message: if its Sync is late, it only holds its epoch until then.

**Options for a statement that needs committed DDL.**

| Option | Result |
| --- | --- |
| Let it read the pending DDL | Tried earlier. Only workers can compute a new view or column. |
| Always refuse it, as after `BEGIN` | Simplest, but it breaks `CREATE MATERIALIZED VIEW v …; SELECT * FROM v`, which newcomers type first. |
| Commit, and refuse a later change when it comes | Still commits half. |
| **Look ahead, and commit only if queries alone remain** | Chosen. All changes commit together, or none. |

The look-ahead plans each remaining statement against the pending catalog, and runs those that read nothing. So a misspelled column
commits nothing either. An error that depends on rows can only come after the commit, and says so with `40003`. A pipeline that waits
for rows before its Sync is refused, since anything may follow. So is a transaction with an earlier query, which would see two epochs.
At first that also refused `CREATE VIEW v …; SELECT 'made'; SELECT * FROM v`. A query that is the same at every epoch no longer counts.

**Wrong guess.** Exactly the rules of a block looked right, but they refuse `SET read_epoch = N; SELECT …; RESET read_epoch`. Refusing
only the next query still broke a script that compared a pin with the present. So outside a block a transaction that has only read
may change its epoch by asking, and can then change nothing. A `SELECT` that is only a command, such as
`set_config` or `release_epoch`, fixes no epoch.

**Cost.** `ADD COLUMN; UPDATE` in one string needs a `COMMIT` between the two. A string that reads and then writes can get `40001`.

**Tests.** The gateway's `TransactionTest`, `ConflictTest` and `EpochTest`.
