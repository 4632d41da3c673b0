# R7: a column added for a renamed Protobuf field had its default

**Found by** a tester of changing schemas.

**How it showed.** A stored row had NULL in `cents`, although its record had that field as `amount`.

**Cause.** Only Avro had the look-up at `ADD COLUMN`, the option `aliases` and the stop at a late rename.

**Fix.** Each format gives a `FieldHistory`, and `RenamedFields` and `LateRenames` work from that for both.

**Cost.** A Protobuf upsert source of 0.4.0 has no list of the renames that it knew. So it stops at the first record whose column once had another name, whether or not its rows lack values. That is also what tells of rows that this bug has spoiled.

**Test.** `protobuf-renames.case`.
