# R7: a column added for a renamed Protobuf field had its default

**Found by** a tester of changing schemas.

**How it showed.** A stored row had NULL in `cents`, although its record had that field as `amount`.

**Cause.** Only Avro had the look-up at `ADD COLUMN`, the option `aliases` and the stop at a late rename.

**Fix.** Each format gives a `FieldHistory`, and `RenamedFields` and `LateRenames` work from that for both.

**Cost.** A Protobuf upsert source of 0.4.0 has no list of the renames that it knew. At first it stopped at any record whose column once had another name, which a tester of these fixes showed for a source with right rows. Now it stops only for added columns, where this bug may have spoiled rows.

**Test.** `protobuf-renames.case`.
