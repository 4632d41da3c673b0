# N21: a compaction of Parquet files counted rows twice

Known from [the design](../parquet-files.md), and ranked as a bug by a model that reviewed release 0.6.0. Between a compaction's write and its first delete, its output counted as new rows. If it deleted nothing, that lasted.

**Cause.** Only footers were compared, and only with files that had gone.

**Fix.** A new file that has just the rows of others is refused, unless `distinct_files` names it. See [the options](../compacted-files.md).

**Tests.** `RewrittenFilesTest#aCompactionIsRefusedWhileItsInputsAreStillThere` and `#filesThatOnlyOverlapAreReadAndACompactionOfAFewAmongThemIsNot`.

Outputs in several parts before a large first view are found by one end that they share with an input: `#aCompactionOfAnyShapeIsRefusedUntilAllOfOneSideIsSkipped`.

**Left.** The cases at the end of that page. They still mark the views once an input goes.
