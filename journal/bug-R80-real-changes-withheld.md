# R80: real changes are withheld where they look like repeats or lost values

**Found by** a tester of the fixes of O5, K40 and K41, which caused it. Release 0.4.0 gives the right rows for these inputs.

**How it showed.** Rows gave `55000` after A, B, A at one position or time, after a finished replay that began at an old tombstone, and after an id came back with another type.
Flattened rows without `__op` stopped their source at a null array.

**Cause.** `RepeatedChanges.judge` doubts every tie with a known change, and `placeOfTombstone` makes such a tie. `MixedIds` keeps a key's type across its delete. `FlattenedUpdates` took any row without `__op` for an update.

**Fix.** Rows that name a snapshot or another database no longer stop a source: `null-array-that-is-no-update-of-postgres.case`.

**What is left.** All the rest, with no attempt yet. The tombstone and the deleted id look fixable. The fixes stay, since what they replaced were wrong rows with no error.
