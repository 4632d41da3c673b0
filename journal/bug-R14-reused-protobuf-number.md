# R14: a Protobuf number that was used again filled the removed field's column

**Found by** a tester of changing schemas.

**How it showed.** `discount` and `tax` filled each other's columns.

**Cause.** Each version was compared with the record's alone.

**Fix.** `MessageVersions` follows a field from each version to the next. It ends where the number is missing, or gets a type of another kind. Where names shift in versions that count from 1, it goes by name.

**A name that passes on.** `{price = 2}` becomes `{net = 2, price = 3}` both when a person renames a field and when a converter meets a new column. That gave NULL in `net`. It can be seen, so the source now stops and asks.

**A type that only has the same encoding.** A last field `int64 discount` that became `bool flagged` was still taken for a rename. The source now stops there and asks too.

**What cannot be seen.** `{id = 1, int64 amount = 2}` becomes `{id = 1, int64 cents = 2}` in two situations. Either the field, or a table's column, was renamed. Or a converter met a table that had lost its last column and gained another.
The first is the ordinary rename that the manual offers, and Protobuf defines it as one field, so the source does not ask.

**Test.** `protobuf-renames.case`, and `protobuf-renames-beside-other-changes.case`, which was seen to fail first. `testing/known-bugs/sources/replaced-last-field-fills-its-column.case` shows what is left.
