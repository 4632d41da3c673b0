# K39: a move lost the keys that retention had removed

**Found by** a tester of the clients and connectors.

**How it showed.** Retention removed 90 of a topic's 100 keys, and its policy was then corrected to `compact`. A view moved to a new upsert
source of it with no error, and its total fell from 100 to 10.

**Cause.** A compacted topic was taken to have every key, wherever it begins.

**Fix.** If the new source began later than the old one, the [comparison of keys](K36-move-revives-deleted-keys.md) also goes through the old
source's rows. Each must be in the new source, or have a later record there. The same tester noted, by reading, that only the numbers of rows with
unknown values were compared. So the rows are also compared if the moved view has any such row, and none that was whole may be in doubt.

**Test.** `LackingKeysTest` and `KeyComparisonTest`.

**Not chosen.** Refusing every source that began later would refuse a topic whose removed records had all been overwritten.

**Cost.** Such a move is refused if the old source has over about 4 million keys, or a gigabyte. A row that already has one unknown value is not
checked for further ones, except by those numbers.

**What is left.** A tester of this fix created the second source before retention struck, and left it unread. Its origins then say 0, although its first read
begins later, so no rows are compared and the total again falls to 10. The cause comes from reading, and no attempt was made. It is a known issue with an
expected failure. Going by where the first read began would be the thing to try.

**Since then,** [one rule for moves](../moves-between-sources.md) has replaced the comparison of keys.
