# N214: a compaction into many parts counted twice

**Found** by [the tester of history](../runs/tested-history.md), a model. Sixty files were sorted into ten, and a live view had 120,000 rows of 60,000.

**Cause.** Only inputs with a witness in the output were read, and then each row had to be found.

**Fix.** One witness starts a search of all overlapping files. See [the rule](../compacted-files.md).

**Test.** `RewrittenFilesTest#aCompactionOfAnyShapeIsRefusedUntilAllOfOneSideIsSkipped`.
