# M12: idle sources kept the buffers of their largest events

**Found by** a tester of the connectors.

**How it showed.** Ten sources that had read events of 900 kB filled the heap.

**Cause.** A decoder was dropped only after 2 MiB of large records, since it also held the schemas.

**Fix.** The schemas belong to the reader (`SchemaLookups`), and a decoder is dropped after any record that needed a grant. That
also ends the stall on an Avro record of over 2 MiB (H2), whose schema was dropped each time before it arrived.

**Test.** `RegistryTroubleTest.aLargeRecordIsReadAndItsSchemaKept` and
`FetchingTest.aDecoderThatHasGrownToALargeEventIsNotKept`.

**Cost.** Each poll with a record of over 128 KiB makes a new decoder.
