# N124: shifted keys lost rows

**Found by** a tester of [the clients and connectors](../runs/tested-clients.md).

**How it showed.** `SET id = id + 1` under a deferrable primary key left one of three rows.

**Cause.** Debezium sends the insert of the new row 2 before the delete of the old one, and the last record won.

**Fix.** `SharedKeys` counts an insert into a key that has a row, or [may have one](N237-shift-onto-an-unknown-key-lost-a-row.md). A delete in the same transaction then leaves the key unknown, and so do its tombstone and its repeats.
An insert that a snapshot already had is no second row, since the delete comes in another transaction.

**Test.** `debezium-deferrable-key.case`.

**Cost.** The row needs its next change or a snapshot (N125), or [a second tombstone](N235-deleted-key-stayed-unknown.md) if it is gone. The delete's `before` could often tell which row remains, but each row would have to keep a hash of its values,
and a compacted topic would still lose the key to the tombstone. The snapshot mends the topic too.
