# Where an upsert runs

**Problem.** A dimension table is kept fresh by `INSERT … ON CONFLICT`, mostly as JDBC batches from several sessions. A batch is one
transaction, and a transaction here reads one epoch and is checked at its commit. If upserts ran like an `UPDATE`, any two batches with a
key in common would conflict, which in PostgreSQL they never do.

**Today.** An upsert runs at the shard, on the rows of that moment, whenever its client cannot tell the difference. That is so for a
statement that is its own transaction, and for `DO UPDATE` without `WHERE`, whose row count is known beforehand. Any other upsert runs at
the transaction's epoch.

## Options

| option | for | against |
| --- | --- | --- |
| Always at the epoch | One path. | Concurrent batches fail with `40001`, and each statement waits for a read. |
| Always at the commit | No conflicts. | `DO NOTHING` would have to guess its count. Programs use that count to claim a key, so two could both hear 1. |
| At the epoch, and again at the commit, failing if a count differs | Fewer conflicts for `WHERE`. | Two runs and both kinds of state, and overlapping `DO NOTHING` batches conflict all the same. |
| **At the commit if the count is known** (built) | The usual batch reads nothing at the gateway and never conflicts. | An error in `SET` shows only at the commit. |

These were weighed by argument; only the last was built. `JdbcTest` has four sessions add to the same 70 keys without a retry.

## Details that mattered

- Parameters of the `SET` list travel as further columns of the proposed rows. The statements of a batch then have equal clauses, and the shard compiles one and runs it on a thousand rows at a time.
- The shard leaves out rows that end as they began, so reloading an unchanged file costs the views nothing. At the epoch that would be wrong: if one transaction
  rewrites `a` with its old value and changes `b`, and another does the reverse, both would commit, with a result that neither order gives.
- `SET` cannot change the key. A row would then be able to collide with one that the same run has yet to look up.
- `TRUNCATE` sends no rows. The shard removes what it has at the commit, so a reload never conflicts with a concurrent insert and never leaves that row behind.
