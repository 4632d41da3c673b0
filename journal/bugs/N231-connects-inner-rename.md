# N231: an inner rename in Kafka Connect's JSON passed upserts and arrays

**Found by** the tester of decoders, a model, who tried this round's fixes.

**How it showed.** The renamed field was NULL in an upsert source, after a subscript, and after unnesting.

**Cause.** These counted as reading the whole value, and without versions only a name that a view gives can be missed.

**Fix.** `NamedFields` follows a column through those three, and the upsert decoder gets its names. A name that is given only past another operator or view is still open. Comparing with the schema that the reader last saw was not tried, since a restart forgets it.

**Test.** `field-that-has-gone-from-connect.case`.

**Cost.** An upsert source's reader is assigned anew when its views name other inner fields.
