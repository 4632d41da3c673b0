# R14: a Protobuf number that was used again filled the removed field's column

**Found by** a tester of changing schemas.

**How it showed.** `discount` and `tax` filled each other's columns.

**Cause.** Each version was compared with the record's alone.

**Fix.** `MessageVersions` follows a field from each version to the next. It ends where the number is missing, or gets a type of another kind. Where names shift in versions that count from 1, it goes by name.

**A name that passes on.** `{price = 2}` becomes `{net = 2, price = 3}` both when a person renames a field and when a converter meets a new column. That gave NULL in `net`. It can be seen, so the source now stops and asks.

**What cannot be seen.** A converter that drops the last column and adds one of the same type in one version writes just what a rename does. Protobuf defines that as one field, and so does the source.

**Test.** `protobuf-renames.case`.
