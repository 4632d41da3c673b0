# N1: a `DROP` after `RETURNING` erased others' confirmed writes

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** A transaction moved rows by `DELETE … RETURNING`, and dropped their table. It committed although another session had written the table meanwhile, and those writes were gone.

**Cause.** What a write had seen was kept in its `PendingTable`, which a `DROP` or `TRUNCATE` throws away. Only queries were in `TablesRead`.

**Fix.** `TablesRead` has all that a transaction has seen. A table that was seen in any way must be unchanged if it is then dropped or truncated. A plain `INSERT`, and a statement after the table's `TRUNCATE`, see nothing.

**Test.** `InterleavingsTest` puts another session's write at each place in twelve ways to look at a table, each with seven ways to give it up.

**The same mistake elsewhere.** An `UPDATE`, a `DELETE` or an `ON CONFLICT` without `RETURNING` lost its conflicts in the same way. The rule covers them.
