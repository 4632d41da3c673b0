# R80: real changes are withheld where they look like repeats or lost values

**Found by** a tester of the fixes of O5, K40 and K41, which caused it. Release 0.4.0 gives the right rows for these inputs.

**How it showed.** Rows gave `55000` after A, B, A at one position or time, after a finished replay that began at an old tombstone, and after an id came back with another type.
Flattened rows without `__op` stopped their source at a null array.

**Cause.** `RepeatedChanges` doubted every tie with a known change, and a bare tombstone made such a tie. `MixedIds` kept a key's type across its delete. `FlattenedUpdates` took any row without `__op` for an update.

**Fix.**

| Form | Now |
| --- | --- |
| A replay from an old tombstone | If the change after a tombstone may have followed one before, the tombstone is taken back. The row is withheld, gets its values again, and is served at the key's latest change. |
| An id of another type | The key follows two documents, and is unknown only while the one that its row does not hold exists. Copying a document and then deleting the original works too. |
| A null array | Rows that name a snapshot or another database stop nothing. For an insert without `__op`, the message now names that setting. |

**Test.** `RepeatedChangesTest` and `mongodb-id-changes-its-type.case` were seen to fail first. `null-array-that-is-no-update-of-postgres.case` has the arrays.

**Not chosen.** Forgetting an id's type at its delete fails if the delete's tombstone comes after the other document, and would delete that. Starting a key afresh at every tombstone shows old rows in silence.
The operator could tell an insert from an update by whether the key has a row. But on a compacted topic it cannot, and the same source would stop at its first update anyway.

**Tried and undone.** A repeat needs a restart of Debezium, so be9620b6 took A, B, A at one position for a value that was set back if Kafka's record times lay within 2 s. The same went for a second primary's change.
A tester showed that a repeat then turned the row back in silence, as when a mirror dates a backlog anew. That commit had also added a pause to `debezium-repeats-within-a-transaction.case`, whose input is now restored and was seen to fail.

**The envelope's own time** survives a mirror. A copy of a record keeps it, and a replay has one from after the restart. So a change at the latest's position is now applied if Debezium read it less than 0.1 s after that.
An equal time counts only if no earlier change has it. A change that equals the latest and comes late does not move the key's time, or the rest of its replay would pass for new.
A replay that begins in the middle of A, B, A is then withheld, where it used to show B. `debezium-value-set-back-at-one-position.case` was seen to fail first. The time takes 8 bytes a key.
It would mislead if Debezium moved to a machine whose clock is behind by just the length of the outage, to within 0.1 s.

**The same tester** found two more faults. Each test was seen to fail without its fix.

| Fault | Fix | Test |
| --- | --- | --- |
| A replay from a tombstone that 0.4.0 had read left the row withheld, since that release noted none after a delete. | Any change that it read, and the next, may follow a tombstone. The history counts those, so later changes do not inherit the doubt. | `ChangeHistoryTest` |
| A repeated delete of a key's other document lifted the doubt over two ids. | The row is withheld until the replay reaches the key's latest change. Passing the delete over would leave a replayed insert standing for good. | `mongodb-repeated-delete-of-another-id.case` |

The second fix needs both documents in one partition, since a replay of two may end in either. The rest belongs to [O5](O5-repeats-that-showed-signs.md).

**Cost.** A key's history takes one more byte, and a key that has had two documents 21 more.

**What is left.** Each of these inputs has two readings, and gets an error that names a way on.

| The input | One situation | The other |
| --- | --- | --- |
| A, B, A at one position, with no such times, with one for all, or with a pause | Debezium has restarted. | The value was set back. |
| An older change with a known time | A repeat from another server | A primary with a slow clock |
| A tombstone and then the key's known changes, if the source began later than the topic | The tombstone is new, and will come again. | It repeats one from before the source's start. |
| A flattened row without `__op` that has a null array | An insert | An update that left a large array out |
