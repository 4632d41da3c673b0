# K41: two of MongoDB's ids shared a row in flattened events

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** The document with the id `"1"` replaced that with the id `1`.

**Cause.** Only envelopes gave a key its id's type.

**Fix.** So does a row that has `_id` and no `id`, under the key `id`, which is how Debezium flattens a document. A key that meets two types gives `55000`.
The key's own type cannot be used, since other producers may spell one key in both ways.

**Test.** `flattened-mongodb-mixed-ids.case`.

**What is left.** Flattening writes an object id as a string. Two records with that string are either one document's changes, or those of an object id and of the string of its digits.
Kafka's own compaction takes them for one key too. `testing/known-bugs/sources/flattened-object-id-and-its-string-share-a-row.case` shows it.

A second look found nothing else to go by: both have the same key bytes, partition and value.
