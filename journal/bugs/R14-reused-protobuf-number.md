# R14: a Protobuf number that was used again filled the removed field's column

**Found by** a tester of changing schemas.

**How it showed.** `discount` and `tax` filled each other's columns.

**Cause.** Each version was compared with the record's alone.

**Fix.** `MessageVersions` follows a field from each version to the next. It ends where the number is missing, or gets a type of another kind. Where names shift in versions that count from 1, it goes by name.

**A name that passes on.** `{price = 2}` becomes `{net = 2, price = 3}` both when a person renames a field and when a converter meets a new column. That gave NULL in `net`. It can be seen, so the source now stops and asks.

**A type that only has the same encoding.** A last field `int64 discount` that became `bool flagged` was still taken for a rename. The source now stops there and asks too.

**A converter's last column.** A converter writes the same schema if a table's last column is renamed, and if it is dropped and another is added. Its numbers promise nothing, so the source stops and asks.
It knows such a row by its name, as Debezium's `Value`, or by a last field such as `__deleted`. A key's message is exempt, as is a column before one that stays.

**Cost.** A real rename of such a column stops the source once, if a record lacks a column of the other name. If 0.4.0 has followed one, that column is [marked](K52-misread-state-is-unmarked.md).

**What cannot be seen.** In any other message, `{id = 1, int64 amount = 2}` that becomes `{id = 1, int64 cents = 2}` is the ordinary rename that the manual offers, and Protobuf defines it as one field.
A person who gives a removed field's number away writes the same bytes. To ask would stop every rename.

**Test.** `protobuf-renames.case`, and `protobuf-renames-beside-other-changes.case`, which was seen to fail first, as was `protobuf-converters-last-column.case`. That has the schemas of the first reproduction. `testing/known-bugs/sources/replaced-last-field-fills-its-column.case` shows what is left.
