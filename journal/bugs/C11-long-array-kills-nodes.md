# C11: one event with a long array killed the nodes that read it

**Found by** a tester of the connectors.

**How it showed.** An event of 10 MB, or twelve sparse Avro events of 800 kB, ended the majority with `OutOfMemoryError`, and
again at each restart.

**Cause.** Envelopes, keys and Connect's schemas were built as trees or lists before any limit. An Avro record was budgeted by its
bytes, though its JSON can be 35 times as long.

**Fix.** `JsonValue` visits fields and elements without listing them, and envelopes are searched as a stream. Connect's schema may
have 1 MiB. An Avro record of over 2 KiB is measured first, and the slicer takes a grant for its JSON. Beyond 256 KiB, the JSON
may be only 256 times as long as the record.

**Test.** `LargeEventsTest` and `AvroSizeTest`.

**Cost.** Avro records of over 2 KiB are walked twice.
