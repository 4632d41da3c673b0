# Values that an event does not settle

**Problem.** A comparison with the sources of Kafka Connect, Debezium and Confluent's registry found ten ways in which a decoder gave a
wrong value and rejected nothing. In one, deleting key 25 deleted key 2. In the likeliest, every NULL of a column with a default became
that default.

**Today.** A decoder reads whatever the event, its headers or its schema settle. It rejects a value that has two readings, and the reason
names the option that chooses one. Where the doubt is about a connector's settings, the source stops instead. `DecodingRules` holds those options for both formats.

## Sources of earlier releases

| option | what goes wrong |
| --- | --- |
| All new rules for every source | A `key_column` that held `{"shopId":1}` would now hold `1`, and split its groups. A row whose key lies in the year 58142 could not be deleted. A correctly configured connector would lose events at the upgrade. |
| New rules only for new sources | Plain bugs stay until a source is created again, which can cost its views' history. |
| **Corrected values for all; keys as before; rejections of ambiguous values only from `key_version = '4'`** | An older source needs an option to get the rejections. |

An upsert source retracts the row that it has stored, so a changed value is safe. An event that an older source has counted stays counted in a backfill,
even with an implausible time. **At first that held for new sources too.** After a change from milliseconds to microseconds, a second view then had the
earlier events in 1970. A new source counts no implausible time, so its backfill now fails on one.
That left out older sources and a column's own unit. Refusing the change there would have taken away the repair of a wrong unit, so a source notes its former
units, and refuses a number that fits only one of them. A unit for each range of offsets would be exact, but the offset of `ALTER` is not that of the producer's change.
A backfill across a change is now [refused](changed-reading-options.md).

## What real Debezium showed

Debezium 3.7.1 ran on PostgreSQL 15 with Kafka Connect's JSON converter, under 13 sets of settings.

- A NULL became the column's default, and 1970 for `DEFAULT now()`. **A wrong guess** was that the converter's setting ends this.
  `ExtractNewRecordState` has a setting of the same name, which must be off too. Its rewritten deletes are full of defaults, so they are exempt.
- Unchanged large arrays of `float8`, `smallint`, `numeric` and `timestamp` came as null. So did `bytea[]` under `hex`, and a plain `bytea` under
  either form of base64. With `REPLICA IDENTITY FULL` the four arrays were sent, and only then did an update have its old row.
- Infinity has another spelling under each `time.precision.mode`. Under `nanoseconds` it was read as the year 2262, and times outside 1677 to 2262 come as null.

Confluent's registry and Avro converter, and Debezium's connector for MongoDB, were only read. MongoDB's own library wrote the test's documents.

## The single choices

**Defaults.** The schema is the same whether or not the converter replaces NULLs, so only a value that equals the default is in doubt. The converter
replaces all NULLs or none, so a null in any other optional field with a default settles the event. That proof is not carried over to later events:
a connector can be set up anew, and a replay that starts elsewhere would judge differently.

**Stopping.** **At first such events were rejected.** Under Debezium's default settings that dropped ordinary inserts, and only a new snapshot brought them back.
Accepting them serves false defaults. A stop loses nothing and asks its question once, so it is the default. A record that the source has counted never stops a backfill.
A stop must be found while a slice is cut, before decoding, so events that may cause one are read twice until the option is `'accept'`. Those are
events in Kafka Connect's wrapper, Avro with such a default or array, and change events for such an array column. Plain JSON pays a comparison of its first name. Neither cost was timed.

**Null arrays.** If the stored array is NULL, the null is certainly real. Using that needs the operator that holds the row, and was not built.
A schema's element type counts before the column's, except for strings and bytes, which stand for several types. The insert that ends a change of the
primary key is known by its header `__debezium.oldkey`. It never has an old row, so it is in doubt even under `REPLICA IDENTITY FULL`.

**Units.** The unit could be guessed from a number's size, but a birthday in 1970 would then turn into a recent time. So size only rejects: past
the year 9999, or where a larger unit gives a time from 1980 to 2100. A midnight passes, and a column's own unit is never doubted.

**Bytes.** Every word of four letters is base64. With a schema, which could have said `bytes`, any string that decodes is rejected. Plain JSON has always
taken PostgreSQL's text, so there only padding or length counts as a sign.

**Names.** Dropping all underscores would read `_id` as `id`, and `__deleted` as `deleted`. Only a single separator between words is dropped.
`ADD COLUMN` refuses a name like an existing column's. Filling both from one field would need a second target in every scanner.

**Aliases.** Avro applies the reader's aliases, and a source has no reader's schema. The writer's aliases fill a column of the old name. Those of the
subject's latest schema fill a column of the new name from older events. Avro's library calls schemas equal that differ only in aliases, so they are cached by identity.

Two mistakes showed later. A field that filled a column by its alias was not noted under its own name, so `ADD COLUMN` of that name gave stored rows a
false NULL. And an alias in a key's schema matched the value's columns, which changed the text in a `key_column`.

**Headers of oversized records.** They lie behind the value, so the record is streamed past, and only its key and that key's header are kept. If the
key's schema is not at hand, the batch is unpacked again, as it is for any large record that waits.

**Contexts.** Asking with the topic's subject is not enough, since the registry falls back on the default context by itself. If its answer names
another subject, the other contexts are asked too, and the source waits if one has another schema for the id.

**MongoDB's keys.** A tombstone has only `{"id": "\"a\""}`, which a table could have sent as well. A primary key named `_id` settles it without
an option, and without looking at other records. Ids of two types can have one text. Rejecting strings that look like another type would lose
collections whose ids are all such strings, so only a `jsonb` key keeps them apart.
In any other column, each key stores its id's type in three spare bits of its note, and a key that meets a second type is unknown (K41). Allowing one type
for each column would need no state, but would refuse numbers or UUIDs in a `text` column, although they collide with nothing. At first no deletion ended the doubt, since
the two ids may lie in different partitions. Now [the key follows both](bugs/R80-real-changes-withheld.md).

**Values that are lost before Kafka (K40).** A flattened event with `"__op": "u"` is now doubted like any update. In each case that is left, two situations give the same bytes.
The second is ordinary input, so a refusal would stop most sources. They are a [known issue](bugs/K40-null-array-without-op.md).

| The event | Either | Or |
| --- | --- | --- |
| An update without a schema has `"sizes": null` for an `integer[]` column. | The origin has a large `smallint[]` that has not changed. | It has an `integer[]` that is NULL. |
| A plain row has `"prices": null`, and no field or header of Debezium's. | Debezium's update has left a large array out. | It is an insert, or any other producer's row, with a NULL. |
| An event without a schema has `"stock": 0`. | Kafka Connect has put the default for a NULL. | The stock is 0. |

## Cost

Names are matched when a shape or a lead is learned, so the usual event does no more work. Orders of six fields were decoded from memory by
the old and the new code, alternately in one JVM on a busy machine, in five runs. With the fields in one order, the medians were 90 to 173 ns an event
before and 90 to 171 ns after, and at worst 1 ns more. In random order they were 738 to 907 ns before and 735 to 905 ns after. Avro was not timed.
