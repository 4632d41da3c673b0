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
| Any change event without a schema is in doubt. | Tidemark's own sinks, and others that write Debezium's format without Kafka Connect | It must name its `connector`, or have Debezium's header or fields. `__deleted` alone is any producer's. | Flattened rows with no such sign, and sources that only append |

## One probe for all formats

A stop must be found before the partition's position passes the record, and decoding comes later. A check for each format would have missed keys, elements of arrays and aliases. So `ValueProbe` decodes a suspect
record once more, with a parser that reports to `Ambiguities`. The real decoder has no check at all, and reads a counted event as it always did.

- A counted event is probed only for added columns that the backfill reads, since nobody has judged those.
- `'keep'` and `'text'` confirm what the source has done, so they leave backfills alone. Any other value joins the [former ones](changed-reading-options.md), and a backfill across the change is refused until the user clears them.
- A source that only appends and has no view takes its first value without a former one. At first it did not, and a first view that had been refused was refused again.
- A source with `key_version = '6'` has never stored a key with two readings, so its first option may apply to its primary key. An older one can only confirm.

## Cost

Not yet measured against release 0.5.0.

**Tests.** `two-readings-*.case`, and `StringSignsTest`, which compares the quick tests with the parser.
