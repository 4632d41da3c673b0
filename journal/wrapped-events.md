# Events that are not the row, and keys

**Problem.** Many producers wrap the row in an envelope, as Kafka Connect, Debezium and CloudEvents do. The rules "unknown fields are
ignored" and "a missing field is NULL" together turned every such event into a row of NULLs, with nothing rejected. Records' keys also had
two rules, one for upserts and one for `key_column`, and a binary key was parsed as the text of a `bytea`.

**Today.** Kafka Connect's wrapper is opened, and an envelope that the source's format does not expect is rejected with a reason. The check
is cheap: each field name carries a few bits, which the readers OR together. Only an event with no column, or with the pair of names that a
known envelope has, is looked at again. One class reads all keys.

## Which events to reject

These options were judged on example events, not timed.

| option | what goes wrong |
| --- | --- |
| Only known wrappers | An envelope of the user's own, or names in camel case, still give NULLs. |
| Any event with no column | A CloudEvent has an `id` of its own and passes. A source of one optional field loses its counts. |
| Any event with a missing column somewhere inside | A `name` left out beside `"buyer": {"name": …}` is rejected, and every event needs a deep search. |
| **No column, unless there is just one; or a missing column inside a known envelope** | An unknown envelope that shares a name with a column still passes. |

A shape is never learned from a doubtful event. If a shape's first field is a column, every event that it reads has one, and nothing is
checked. Otherwise one more pass over the cursors notes which events have a column.

The first version had both cases in one loop. The main job's events were decoded from memory in four alternating runs on a quiet machine.
Each run's best round took 99 to 104 ns an event before and 100 to 106 ns after, and the worst round 110 and 140 ns. With an unknown field
first, the best took 117 to 136 ns before and 125 to 142 ns after. The usual case then got its own loop back.
In five more runs its best rounds took 99 to 106 ns before and 100 to 105 ns after, and the worst 172 and 136 ns. With an unknown field
first they took 118 to 126 ns before and 124 to 137 ns after, which is the price of the further pass.

## Connect's types

Connect's JSON stores what its Avro stores, with bytes in base64. Each such value is encoded as Avro and given to the Avro reader, so
there is one table of logical types. Without a schema, a decimal's scale could be taken from the column. That was not done: a column of
`NUMERIC(12, 2)` over a table's `NUMERIC(12, 4)` would be a hundred times too large, in silence. `"1234"` is both a number and base64, so
it is rejected in a column with places.

## Placeholders for unchanged values

Rejecting such an update leaves the stock beside the large value stale, so the operator that holds the old row fills the value in. It
recognises the placeholder itself, which spares the events a further column. If it has no old row it rejects the event, for which
`rejected_events` runs one stage later while a Debezium source exists. At first the placeholder stayed visible, but a view that takes its
length or groups by it hides it again. NULL would look like an answer, and a view error would fail every read for one row.

## Truncates

A truncate is one record in one partition, and nothing orders it against the records of the others. Applying it would need the
database's own log position in every stored row, and a paced sweep of all shards. Debezium does not send truncates by default, so the
source stops instead.

## Stored sources

Under the new rule `"A"` in a `key_column` loses its quotes, and a view grouped by it would get a second row for the same key. Stored rows
cannot be migrated, because views derive from them. So `CREATE SOURCE` records `key_version = '2'` where the rules differ, and a source
without it keeps the first. For `bytea` that holds only for keys that are text. A binary key is never meant as escapes, so it is taken
as it is, and each of its records also deletes the key that 0.1.0 made of it. Binary keys must not go through the search for a registry's
header either: a tombstone has no value to tell the two apart, and its delete was lost.

**A wrong guess.** A registry's header seemed safe to strip from any key. But `LongSerializer` writes 3,224,115 as a zero, four more bytes
and `123`. A header now needs an id other than zero, and eight bytes count as a framed number only if the value is not bare.

## What real Debezium showed

`DebeziumTest` runs the embedded engine against PostgreSQL. Placeholders, decimals, arrays and changes of keys were as the scripted cases had
them. Infinity was not: Debezium 3.7 writes an infinite `timestamp` as an end of a long's range, and an infinite `date` as a day in the
year 5,877,611. Both were rejected until then. It also drops trailing zeros from a numeric with no declared scale, which nothing can restore.
