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

## A sink's own rows

A sink's row can look like Debezium's: by a string document, a column `__op`, the placeholder as a value, or a key like MongoDB's. A source must read it back with no option.

| Option | Why not |
| --- | --- |
| Trust the header `tidemark-epoch` | Stream processors hand headers on with records that they rewrite, so it would be one more guess. |
| Mark the value itself, as for JSON's `null` | Other consumers would get another value. |
| Put a checksum on every record | Each would grow by 27 bytes, and a sink's text that a source reads as `jsonb` would never stop it. |

So only such rows get the header `tidemark-verbatim`, with a checksum of their key and value. Where it fits, the source applies none of those conventions.

## Cost

A source without a column of JSON or bytes has no probe. With JSON, `StringSigns` first looks through the bytes, and an event is decoded twice only if a string that may hold JSON follows the name of such a column.
Avro and Protobuf go by their schemas. One thread cut and decoded uncompressed batches of 200-byte events from memory, three times for each version, on a busy machine. A run counts with the tenth percentile of its
passes' CPU time, and the table has the best and worst run, in ns an event. The first two columns were timed alternately, and the third a minute later for the nested rows.

| Events | 0.5.0 | Three loops, and any string | One loop, and only the column's strings |
| --- | --- | --- | --- |
| Plain | 36, 53 | 35, 50 | 35, 54 |
| Nested, read by paths | 148, 149 | 161, 168 | 156, 162 |
| With a header for tracing | 147, 154 | 172, 175 | 168, 175 |
| With a field `_id` | 143, 148 | 161, 167 | 156, 163 |
| One in a hundred has the text `[SALE] cup` | 141, 257 | 679, 1,856 | 161, 168 |
| Each has JSON in a text column | 198, 207 | 793, 815 | 314, 316 |
| Nested upserts | 1,036, 1,044 | 1,140, 1,179 | 1,108, 1,171 |
| Those with a price in quotes | 1,005, 1,043 | 2,449, 4,552 | 1,111, 1,152 |

**So nested JSON takes about 7% longer to decode, and up to 18% with headers.** JSON inside a text column of each event costs half as much again. Setting `json_strings` removes the probe. Plain JSON is as before.

- **A wrong guess** was that any loop without branches is vectorised. Four tests in one loop took 66 ns for 190 bytes, and a loop with one test takes 6 ns. One mask now covers all five bytes that matter.
- **Another** was that suspect strings are rare. One of them had its whole slice decoded twice, with every document built, and while the partition was held.
- A mask that took any underscore for Debezium's was about 5 ns quicker, but cost events with `_id` 45 ns. A test of each record's headers cost more than a second loop over records that have any.
- A slice nearly always has a chance match in its records' frames, so the bytes are tested 32 records at a time, and then by value.
- To test inside the decoder would cost nothing. But the partition's position has moved by then, so the stop would need a rollback, which would take the earlier events of that epoch along.
- Not timed: a `bytea` column without a mode has every JSON event decoded twice. Debezium's events without a schema are opened twice until both of their options accept.

**Tests.** `two-readings-*.case`, and `StringSignsTest`, which compares the quick tests with the parser.
