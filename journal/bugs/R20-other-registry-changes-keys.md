# R20: another registry changed an Avro sink's keys

**Found by** a tester of the sinks.

**How it showed.** After `SET (registry = …)`, keys started with another schema id and went to other partitions. By key the topic had 60 rows for 20.

**Cause.** Each writer registers the schemas anew, and took whatever id it got. A registry that was rebuilt does the same, so refusing the `ALTER` would not help.

**Fix.** Positions have the key's schema id. A writer that gets another stops the sink, and drops nothing. A slice that has sent nothing goes by the others' positions.
Those of release 0.4.0 get the id when they are first opened. An `append` sink never repeats a key, and goes on.

Going on with the old id would keep the bytes, but consumers would look it up in the new registry and get another schema.

**Test.** `KafkaSinksTest.aSinkStopsWhileItsRegistryGivesItsKeysAnotherSchemaId`.
It had not been seen to fail, and did when the fix was later taken out.

**Cost.** None.
