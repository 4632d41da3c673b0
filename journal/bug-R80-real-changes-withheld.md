# R80: real changes are withheld where they look like repeats or lost values

**Found by** a tester of the fixes of O5, K40 and K41, which caused it. Release 0.4.0 gives the right rows for these inputs.

**How it showed.** Rows gave `55000` after A, B, A at one position or time, after a finished replay that began at an old tombstone, and after an id came back with another type.
Flattened rows without `__op` stopped their source at a null array.

**Cause.** `RepeatedChanges` doubted every tie with a known change, and a bare tombstone made such a tie. `MixedIds` kept a key's type across its delete. `FlattenedUpdates` took any row without `__op` for an update.

**Fix.**

| Form | Now |
| --- | --- |
| A, B, A at one position | A repeat needs a restart of Debezium, and Kafka's record times show whether there was time for one. If the records follow within 2 s, the value was set back. An LSN names one change, so a tie there is never taken for that. |
| A second primary with a slow clock | Its change counts if it lies later in the same files, and follows without a pause. |
| A replay from an old tombstone | If the change after a tombstone may have followed one before, the tombstone is taken back. The row is withheld, gets its values again, and is served at the key's latest change. |
| An id of another type | The key follows two documents, and is unknown only while the one that its row does not hold exists. Copying a document and then deleting the original works too. |
| A null array | Rows that name a snapshot or another database stop nothing. For an insert without `__op`, the message now names that setting. |

**Test.** `RepeatedChangesTest`, `debezium-values-that-are-set-back.case` and `mongodb-id-changes-its-type.case` were seen to fail first. `null-array-that-is-no-update-of-postgres.case` has the arrays.

**Not chosen.** Forgetting an id's type at its delete fails if the delete's tombstone comes after the other document, and would delete that. Starting a key afresh at every tombstone shows old rows in silence.
The operator could tell an insert from an update by whether the key has a row. But on a compacted topic it cannot, and the same source would stop at its first update anyway.

**Cost.** One constant, the 2 s. It is reasoned from a tick of one second and Debezium's poll of half a second, and not measured. A key that has had two documents stores 21 more bytes.

**What is left.** Each of these inputs has two readings, and gets an error that names a way on.

| The input | One situation | The other |
| --- | --- | --- |
| A, B, a pause, and A, all at one position | Debezium has restarted. | It was held up, and the value was set back. |
| An older change with a known time, after a pause | A repeat from another server | A primary with a slow clock |
| A tombstone and then the key's known changes, if the source began later than the topic | The tombstone is new, and will come again. | It repeats one from before the source's start. |
| A flattened row without `__op` that has a null array | An insert | An update that left a large array out |
