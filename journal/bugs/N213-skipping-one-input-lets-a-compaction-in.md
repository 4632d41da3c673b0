# N213: skipping one input let a compaction in

**Found** by [the tester of history](../runs/tested-history.md), a model. After the one file that the error named was skipped, a view had 500 rows of 300.

**Cause.** The output was judged anew, and now had rows that no other file had.

**Fix.** The list notes all its inputs, and it is refused until each is skipped. See [the rule](../compacted-files.md).

**Test.** `RewrittenFilesTest#aCompactionOfAnyShapeIsRefusedUntilAllOfOneSideIsSkipped`.
