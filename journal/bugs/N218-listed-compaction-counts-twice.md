# N218: a compaction that 0.6.0 had listed went on counting twice

**Found** by [the tester of history](../runs/tested-history.md), a model. After the upgrade, old and new views had 400 rows of 200, and no mark.

**Cause.** Only new files were judged.

**Fix.** A list without a seal is judged once, as a first look would judge its files, and gets the seal with its next change. Repeats mark the views, and bar new ones until one side is skipped or is in `distinct_files`. Striking those files would be simpler, but under a watermark they would come back late. See [the rule](../compacted-files.md).

**Test.** `ListReviewTest`.

**Cost.** Until an old list changes, each new leader judges it again. It has the limits of a first look.
