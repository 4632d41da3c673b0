# Values with two readings

**The problem.** Some values meant one thing from Debezium and another from any other producer, and the decoder chose: a document became a string, short base64 became its own bytes (R104), and a null replaced an
unchanged array (K40). Where it did notice two readings, it [rejected the event](ambiguous-values.md), which loses it. [One fix](bugs/R104-flattened-documents-and-bytes.md) chose by Debezium's fields, and misread other producers.

**The decision.** Such a value stops the source, and the error ends with the statement that goes on. A sign of Debezium can cause a stop, but never a reading.

| Input | Option |
| --- | --- |
| A string for `json` or `jsonb` whose text is JSON | `json_strings` |
| A string for `bytea` that hexadecimal or base64 can decode, of any length | `binary_handling_mode` |
| A decimal such as `"1200"` in a change event without a schema (K10) | `decimal_handling_mode` |
| Without a schema, a null in PostgreSQL's update for any array, JSON or `bytea`, or an array for a text column | `on_null_array` |
| Debezium's change without a schema | `on_default_value` |
| A flattened change that has no position, or is MongoDB's | `on_flattened` |

## Where a strict rule would stop ordinary input

Producers with default settings must need no new option. The first plan had stricter rules, which broke that in four places.

| The strict rule | The ordinary input that it stops | The rule that was built | What is left |
| --- | --- | --- | --- |
| A null for any array or `jsonb` is in doubt. | Most updates of a table with such a column, under Debezium's defaults | The default converter sends a schema, which names the origin's type. So `ArrayFields` stays, and the strict rule holds without one. | An array of strings can be a `text[]` that is NULL, or an unchanged `citext[]`. |
| Any JSON text in a string is in doubt. | A postcode or `"true"` in a column for any value | Objects, arrays and quoted strings always stop. Scalars do where a table's row can come without a schema: in an upsert source, or beside Debezium's header or fields. | A source that only appends keeps a scalar document as a string, if nothing shows Debezium. A plain upsert producer's `"12"` does stop. |
| Any string without `\x` is in doubt for a `bytea`. | Text | It stops only if another mode can decode it. | Nothing |
| Any change event without a schema is in doubt. | Tidemark's own sinks, and others that write Debezium's format without Kafka Connect | It must name its `connector`, or have Debezium's header or fields. `__deleted` alone is any producer's. | Flattened rows with no such sign |

## One probe for all formats

A stop must be found before the partition's position passes the record, and decoding comes later. A check for each format would have missed keys, elements of arrays and aliases. So `ValueProbe` decodes a suspect
record once more, with a parser that reports to `Ambiguities`. The real decoder has no check at all, and reads a counted event as it always did.

- A counted event is probed only for added columns that the backfill reads, since nobody has judged those.
- `'keep'` and `'text'` confirm what the source has done, so they leave backfills alone. Any other value joins the [former ones](changed-reading-options.md), and a backfill across the change is refused until the user clears them.
- A source that only appends and has no view takes its first value without a former one. At first it did not, and a first view that had been refused was refused again.
- A source with `key_version = '6'` has never stored a key with two readings, so its first option may apply to its primary key. An older one can only confirm.

## Cost

A source without a column of JSON or bytes has no probe. With JSON, `StringSigns` first looks through the bytes, and an event is decoded twice only if some string may hold JSON.
Avro and Protobuf go by their schemas. One thread cut and decoded uncompressed batches from memory, beside release 0.5.0 on a busy machine, four times. Each figure is a run's median of CPU time, in ns an event.

| Events | 0.5.0, best and worst | With one long loop, best of three | Now, best and worst |
| --- | --- | --- | --- |
| Plain, of four fields | 50, 90 | 53 | 53, 53 |
| Nested, of 190 bytes, read by a path | 219, 394 | 289 | 256, 261 |
| The same, with the whole document | 617, 1,262 | 743 | 727, 1,111 |
| Plain upserts | 357, 658 | 379 | 366, 661 |
| Nested upserts | 1,168, 2,109 | 1,416 | 1,388, 1,455 |

**So nested JSON is about a sixth slower to decode,** unless `json_strings` is set, which removes the probe. Plain JSON is as before.

- **A wrong guess** was that any loop without branches is vectorised. Four tests in one loop took 66 ns for 190 bytes, and a loop with one test takes 6 ns. So there are three short loops.
- A slice nearly always has a chance match in its records' frames, so the bytes are tested 32 records at a time, and then by value.
- To test inside the decoder would cost nothing. But the partition's position has moved by then, so the stop would need a rollback, which would take the earlier events of that epoch along.
- Not timed: a `bytea` column without a mode has every JSON event decoded twice. Debezium's events without a schema are opened twice until both of their options accept.

**Tests.** `two-readings-*.case`, and `StringSignsTest`, which compares the quick tests with the parser.
