# O5: repeats turned rows back although they showed signs of being repeats

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** These were applied, until the replay ended:

- A, B, A at one position, as in a transaction of MongoDB.
- A repeat with another row or from another server's files.
- A change from before a bare tombstone, which revived the row.
- An older change of a key whose earlier records had left no fingerprint.

**Cause.** Whatever could not be proved a repeat was applied, unless the key knew that it had forgotten changes.

**Fix.** Each is now passed over or in doubt, by [the same table](../repeated-changes.md). A bare tombstone takes the position of the change before it, and keeps the history.

**Test.** `RepeatedChangesTest`, `debezium-flattened-repeats.case` and `debezium-repeats-within-a-transaction.case`. Only PostgreSQL's positions have been tried against a real database.

**Not chosen.** Doubting every change that looks older is simpler, but withholds the changes of a restored database that the key is known never to have had.

**Cost.** Some real changes were withheld, which is [R80](R80-real-changes-withheld.md). Its fix also keeps the history across every tombstone, and passes over one that follows a repeat as it followed the original.

**What is left.** In each pair the second is ordinary input, so the record is applied. `testing/known-bugs/sources/repeat-without-a-position-turns-a-row-back.case` shows the first.

| The key's records | A repeat | Or |
| --- | --- | --- |
| A, B, A without positions, or a change after a record that left none | A replay has begun. | The value was set back. |
| A change and a bare tombstone | The replay begins at an earlier delete. | The row was deleted. |
| A change and a snapshot's row | That row was sent twice. | The database was restored, and the snapshot is new. |
| A, B, A, B at one shared position, where [the envelopes' times](R80-real-changes-withheld.md) decide nothing | The value was set back, and a replay begins at B. | A replay of A and B has ended. |
| A delete of one of two documents that share a key, from another partition than the row's | The document has come back since. | The replay ends there. |
