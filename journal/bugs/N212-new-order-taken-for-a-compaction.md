# N212: a new order was refused as a compaction

**Found** by [the tester of history](../runs/tested-history.md), a model. The source did not declare the id, and the other values had occurred before.

**Cause.** Only declared columns were hashed.

**Fix.** The fields that all compared files have are hashed too. See [the rule](../compacted-files.md).

**Test.** `RewrittenFilesTest#fieldsThatTheSourceDoesNotDeclareTellRowsApartIfAllFilesHaveThem`.

**Cost.** A compaction that changes such a field passes, like any that changes rows.
