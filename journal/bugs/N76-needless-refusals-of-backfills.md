# N76: backfills were refused needlessly

Found by a model that tested release 0.6.0's history, in five forms.

| When | Cause | Fix | Test |
| --- | --- | --- | --- |
| While `archive_keep` lets files expire | The start was chosen before the workers had heard of the backfill. | It waits for their word, which takes up to 2 s. | `ArchiveWatchTest` |
| Folders of UUIDs or NULL | They gave no range. | They do. Files that 0.6.0 has listed keep what they have. | `RewrittenFilesTest#foldersOfUuidsAndOfNullTellFilesApartToo` |
| An archive for a source without views | It was read from where the topic once began. | It goes on at what is left. | `ArchivedPastTest#aSourceWithoutViewsTakesAnArchiveOfWhatIsLeft` |
| After skipping a file with scattered rejections | A source keeps only a tally of those, which no replay met again. | The audit allows for the tallies that lie in files which the replay does not open. | `RewrittenFilesTest#theScatteredRejectionsOfASkippedFileBarNoBackfill` |

**What failed.** At first the reader still reported those of a skipped file's rejections whose places were known. The script showed that the compaction's own rejections join such places into tallies during the backfill, so they were allowed for twice.

**Left.** A tally that reaches from a skipped file into another cannot be split. Waiving the audit there would hide real differences, so that was not done. A second restore onto one mirror shares the first one's folder, whose files begin later, and nothing has compared the original's files in between with that mirror. A lead was confirmed and not mended: while an archive is off, the source takes what Kafka lacks for gone, and never takes that back, since it may have dropped verdicts on late events. Folders of `numeric` give no range, since a widening changes how their values are held.
