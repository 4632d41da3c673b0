# R13: widening a `varchar` key revived a deleted row

**Found by** a tester of changing schemas.

**How it showed.** Keys were padded to eight characters, and `varchar(6)` cut two spaces off. As `text`, a delete missed its row.

**Cause.** Widening took every value that fitted the old type to be unchanged by it.

**Fix.** The source keeps its `FormerLengths`, and goes on cutting the values that fitted them. So every event that was accepted reads as before, in keys, groups and replays, and no history is needed.

Refusing to widen a `varchar` key would hit the many keys that have no padding.

**What is left.** A source that 0.4.0 has already widened shows no trace of it, and is not marked.

**Test.** `widened-columns-keep-their-meaning.case`.
