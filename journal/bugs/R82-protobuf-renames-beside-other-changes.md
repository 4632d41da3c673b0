# R82: a Protobuf rename gave NULL beside another change

**Found by** a tester of the fixes of renamed fields, as a lead.

**How it showed.** Older records had NULL in a renamed field's column if two names moved on in one version, or if the message had changed its package before.

**Cause.** The source asked only if exactly one name had moved, and only about the first name that its number got. Versions were matched by the message's full name.

**Fix.** It asks whenever every number has kept a fitting type, since a person may then have written the version. It asks about all later names, and about all columns at once.
A message is followed to one that first appears where it ends: into another package, or to a resembling one of another name. If the name and the fields change together, it may be another type of event, and the source asks.

Asking more would have stopped Debezium's tables at each column that is added in the middle. So a message that is plainly a converter's goes by names. That also ends a needless stop where a new column came before `__deleted`.

**Test.** `protobuf-renames-beside-other-changes.case`. Its parts were run alone before the fix, and the first four failed.

**A tester of the fix** found that a namesake in a new package was taken for a sure successor, whatever its fields. So `amount = 2` of `shop.v1` also filled the column of `tax = 2` of `shop.v2`.
The package now counts as part of the name: if it changes together with the fields, the source asks. `protobuf-namesake-in-another-package.case` was seen to fail without that.
Going by names alone, as 0.4.0 did, would give NULL in silence where it was a rename after all.

**Cost.** Another converter's table stops its source once, if a column is added in the middle and all later ones have fitting types. So can a second type of event in a subject without checks of compatibility, or a new package that numbers its fields anew.
