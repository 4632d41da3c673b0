# Messages that can gain fields

**The problem.** A message was its record's components in order, and the protocol version was a checksum of all schemas. One new field meant
that the whole cluster had to stop for an upgrade.

| Option | Why, or why not |
| --- | --- |
| A tag and a length for every field, as in Protocol Buffers | Every field of every query's messages would pay, and each would need a number in the source. Not built. |
| Encode for the cluster's active version | Every sender needs that version, also before it has joined, and nodes learn it at different moments. Not built. |
| Fields with `@Since` go ahead of the message, each with its record's number, its tag and its length | Chosen. A message without any pays one byte, and nobody needs to know a peer's version. |

Tags follow from `@Since` and the order of declaration. Members with it count in no checksum, so two neighbouring releases have the same protocol
version, and the hello needs no range of versions. Any other change still alters the checksum, and the builds refuse each other.

CBOR is also stored, so a field that an earlier build skipped there would be lost. An added field is left out of CBOR while it is null, and an
earlier build refuses it once it is set.

**Limits.** Each added value is encoded apart and looked up in a map. That suits a field of a message, and not one of each row. Builds between two
releases are not told apart by their additions.
