# N76: backfills were refused needlessly

Found by a model that tested release 0.6.0's history, in five forms.

| When | Cause | Fix | Test |
| --- | --- | --- | --- |
| While `archive_keep` lets files expire | The start was chosen before the workers had heard of the backfill. | It waits for their word, which takes up to 2 s. | `ArchiveWatchTest` |
| Folders of UUIDs or NULL | They gave no range. | They do. Files that 0.6.0 has listed keep what they have. | `RewrittenFilesTest#foldersOfUuidsAndOfNullTellFilesApartToo` |
| An archive for a source without views | It was read from where the topic once began. | It goes on at what is left. | `ArchivedPastTest#aSourceWithoutViewsTakesAnArchiveOfWhatIsLeft` |

**Left.** After a file with many scattered rejections is skipped, no replay can reproduce the source's tally. Waiving the audit up to that file would hide real differences, so that was not done. A second restore onto one mirror shares the first one's folder, whose files begin later. Folders of `numeric` give no range, since a widening changes how their values are held.
