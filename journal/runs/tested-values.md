# Testing values with two readings, and keys in two partitions

A model that had not written the two rules read their code, and then tried about 45 inputs on real nodes and a real broker. Six of them began on release 0.5.0, which was then upgraded.

## What broke

| Input | What happened | Now | Test |
| --- | --- | --- | --- |
| One event with two doubts, such as a flattened change without a schema | The error's statements, sent as one transaction, failed for the other doubt and took their option back. The two errors pointed at each other for ever. | The `RESUME` succeeds, and the next error names the next option. | `two-readings-statements.case` |
| A `jsonb` or `bytea` key with one reading, stored before the source got its option | Its delete was rejected, and its row was served for good. | It keeps its reading. A scalar in a primary key always stops. | The same |
| Such a key with two readings, in a source of 0.5.0 | The error's statement got `0A000`. Under Debezium no option was accepted at all. | The error names the reading of the stored keys. | The same |
| `"12"` for a `jsonb`, in a row that begins with a field `schema` or `payload`, or has a null schema | It was kept as a string, with no stop. | It stops. | `two-readings-beside-wrappers.case` |
| Debezium's `"1200"` for an integer or a float, or in a key without a schema beside a value with one. This was found by reading. | It was rejected. | It stops. | Both |
| A sink's string document, or its column `__op` | The source stopped. | It is read back. | `KafkaSinksTest` |
| A sink's text that equals Debezium's placeholder, or its text key `{"$oid": …}` | The source kept the old value, or rejected the row. | It is read back. | `KafkaSinksTest` |
| Nested JSON with any string that begins with a bracket or an escape | It decoded four times as slowly as in 0.5.0. | See [the costs](../values-with-two-readings.md#cost). | `StringSignsTest` |

## What held

- Keys as plain text for a `bytea`, fields such as `__typename`, `__deleted` beside nulls, a registry's header, `on_error = 'stop'`, and PostgreSQL's syntax for arrays.
- After the upgrade, a backfill read old strings as they were counted, and was refused once the option had changed.
- A key in a second partition stopped the source: in the first view, after a delete, for a rejected record, and for a key that 0.5.0 had stored. No `RESUME` passed it without `key_order`.
- Under `key_order`, ties and records without times left the row unknown, an earlier record did not end that, and a later one did.

## What was left, and what became of it

Another model followed up three points. None stays a bug.

| Input | Result | Test |
| --- | --- | --- |
| An Avro sink's value that equals Debezium's placeholder | **A wrong answer, now fixed.** The sink looked only for `__` in a record's bytes. It missed arrays of numbers, dates and UUIDs, and also the hexadecimal and base64 texts and a document of those numbers. It now asks `PlaceholderTexts` about each value. | `KafkaSinksTest` |
| The same from any other producer of upserts, or from a sink of 0.5.0 | It is taken for the placeholder. Debezium's flattened row can be the very same record, so the guarantees name it under "What is not covered". | `same-input-flattened.case` |
| A string that is no JSON, under `json_strings = 'parse'` | Its event is listed as rejected, with its column and text. An upsert's row gives `55000`, and `on_error = 'stop'` stops. The manual did not say so, and now does. | `two-readings-strings-that-are-no-json.case` |
| A string document that a sink of 0.5.0 wrote | It is read as that string, or stops the source until it has `json_strings = 'keep'`. The error names `'keep'`, but its statement has `'parse'`, so the changelog says which. The case sends such records by hand. | `two-readings-sink-without-header.case` |

A header on every Avro record would have been simpler, but costs 27 bytes and a checksum at each end. Any array of 28 elements gets it, which spares a rule for each type of number and does no harm.

A stop at a placeholder with no other sign of Debezium was not built. The placeholder is itself such a sign, and an option would be needed for a value that hardly anyone else sends.

**Not tried:** kills and failovers at a stop, restores, Protobuf beyond the existing cases, a real Debezium, and the main job at its full load.

## The older reproductions

| Reproductions | Result | What stands in |
| --- | --- | --- |
| R104, K40, both of K10, `debezium-string-decimal-of-four-digits`, `debezium-bytes-as-string-are-misread` | A stop that names the option | `two-readings-*.case`, `debezium-declared-string-decimals.case` |
| K12, R97 | A stop. With `key_order`, R97's row is unknown. | `KeyOrderTest`, `TiedTimesTest` |
| `unchanged-value-across-partitions` | Its view stays old, as it must at a key in a second partition. It holds with `key_order`. | `UpsertSourceTest` |
| `debezium-replay-turns-rows-back`, O5's blocking snapshot | A stop for `on_default_value`. The first holds with `'accept'`, and the second was not run with it. | `DebeziumRestartTest`, `same-input-repeats.case` |
| O5 without a position, K41, R101 | They still give the answer that they call wrong, since their rows have no sign of Debezium. | `same-input-flattened.case`, `same-input-repeats.case` |
| `rejection-revives-outdated-large-value`, `unchanged-value-in-added-column` | The row is unknown, as before. | `UnknownValuesTest` |
| `avro-bytes-key`, `avro-named-type-as-object` | Their fixed schema ids do not suit the Java runner, where they timed out. | The cases of those names, which pass |
| The other 12 cases on sources, and five scripts on `RESUME`, deletes, moves and durations | They hold. | |
