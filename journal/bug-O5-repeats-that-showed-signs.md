# O5: repeats turned rows back although they showed signs of being repeats

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** These were applied, until the replay ended:

- A, B, A at one position, as in a transaction of MongoDB.
- A repeat with another row or from another server's files.
- A change from before a bare tombstone, which revived the row.
- An older change of a key whose earlier records had left no fingerprint.

**Cause.** Whatever could not be proved a repeat was applied, unless the key knew that it had forgotten changes.

**Fix.** Each is now passed over or in doubt, by [the same table](repeated-changes.md). A bare tombstone takes the position of the change before it, and keeps the history.

**Test.** `RepeatedChangesTest`, `debezium-flattened-repeats.case` and `debezium-repeats-within-a-transaction.case`. Only PostgreSQL's positions have been tried against a real database.

**Not chosen.** Doubting every change that looks older is simpler, but withholds the changes of a restored database that the key is known never to have had. Keeping the history across every
tombstone fails if the replay begins with a delete: the insert after it would stay in doubt for good. So a tombstone starts the key afresh if the key remembers another record without a position.

**Cost.** A real A, B, A at one position leaves its row unknown until the key's next change or a snapshot. Flattened events that have only a time share a position within each tick of that clock. An older change at a new position is withheld too, if it has the time of one that the key had.

**What is left.** A, B, A without positions is either a replay that has begun or a value that was set back, and every upsert topic has the second. The same holds for a snapshot's row, for a second tombstone,
and for the first change after a record that left no position. `testing/known-bugs/sources/repeat-without-a-position-turns-a-row-back.case` shows it.
