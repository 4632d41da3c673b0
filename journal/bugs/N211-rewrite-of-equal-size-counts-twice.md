# N211: a rewrite in files of equal size counted twice

**Found** by [the tester of history](../runs/tested-history.md), a model. One look found a file and its recompressed twin, and a view had 400 rows of 200.

**Cause.** A new file was compared only with smaller new ones.

**Fix.** All are compared. See [the rule](../compacted-files.md).

**Test.** `RewrittenFilesTest#aCompactionOfAnyShapeIsRefusedUntilAllOfOneSideIsSkipped`.

**Cost.** If one look finds both sides, both are refused until one is skipped.
