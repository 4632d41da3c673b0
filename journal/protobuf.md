# Protobuf sources

## Problem

Topics in Protobuf could not be read. They should follow the same rules as the other formats, and cost no more CPU than JSON.

## Schemas

| Option | Verdict |
| --- | --- |
| Ask for descriptors with `?format=serialized`, and use protobuf-java | One jar, but only the text is sure to be in every registry. Descriptors also count maps among the nested messages, which the indexes do not. |
| Parse the text with Wire | Chosen. It brings Kotlin's library, and does not know editions. Only its parser is used, and names are linked here, so that an import of mere options need not be in the registry. |

Fields match by number in Protobuf and columns match by name, so a rename would turn a column to NULL in silence. The other versions of the subject therefore
give each number its other names. A name counts only if that version lacks the field's own, since the field has otherwise been renumbered.

An upsert's value cannot tell a key field of 0 from an absent one. It counts as absent if the record has a key, or an empty message would be rejected
for naming another key.

## Decoding

The figures are one thread's CPU time to cut and decode an order of eight fields from an uncompressed batch: five integers, a timestamp, a
`numeric(12, 2)` as a string, and a short text. A record has 173 bytes as JSON and 66 as Protobuf. The machine was heavily loaded.

| Design | ns an event | JSON just before |
| --- | --- | --- |
| One message at a time, straight into the columns | 493 | 169 |
| Runs of 128 messages, one field at a time | 179 | 139 |
| The same with one loop for a column of integers, in three alternate runs | 207, 205, 198 | 170, 183, 170 |

So decoding takes 1.12 to 1.22 times JSON's CPU, which misses the aim. Fetching fewer bytes is left out, and a whole job was not measured.

We had guessed that a binary format would win without that second step. But the JSON decoder also goes field by field, and its branches are all predicted.
A run with any unusual message is taken back and read in the first way. Upserts and Protobuf keys are rewritten as JSON, like Avro, and were not measured.

Confluent's serializer is not in Maven Central. The tests use bytes from protobuf-java, with frames of their own making.
