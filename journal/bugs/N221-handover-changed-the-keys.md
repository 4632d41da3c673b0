# N221: a handover changed the bytes of the keys

**Found by** the tester of this round's changes to sinks.

**How it showed.** The new sink had another `key`, or a widened key column in Avro. Its deletes missed the old records, so compaction kept those rows.

**Cause.** Nothing compared the two sinks' records. The check of the key's schema id looked only at a sink's own slices.

**Fix.** `Succession` refuses another envelope or format, and unless the sink appends, other key columns or another Avro schema for them. Only the registry knows the id, so a sink without a snapshot also compares it with that of its topic's last writer before it first sends, and stops if they differ.

**Test.** `SinkSuccessionsTest.theRecordsKeepTheirKeysAndTheirForm`, and `KafkaSinksTest.aSinkStopsWhileItsRegistryGivesItsKeysAnotherSchemaId`.

**Cost.** To widen an Avro key to `bigint` takes an empty topic.
