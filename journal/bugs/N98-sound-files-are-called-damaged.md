# N98: sound files were called damaged after a restore

Found by models that tested release 0.6.0's daily use and its stores.

| What | Cause | Fix |
| --- | --- | --- |
| A restored source of files lacked the key that the restore had used | Only backups and archives got it. | It gets it too. |
| Its files were then damaged, with advice to skip them | The client threw at the blank secret, inside the decoder's handler. | The store names the secret, and nothing that a store throws counts as damage. |
| A control character in any key barred its prefix | XML cannot carry it. | Listings ask for encoded keys. |
| Three answers of 503 failed a `COPY TO` | The client tries only so often. | A write gets three such rounds, a second apart. |

**Tests.** `FilesFaultsTest#aRestoreGivesItsKeyToASourceOfFilesWhoseListingHasAnyName`, `ParquetFilesTest#aBugInAStoreIsNoDamageOfAFile`, `S3ObjectStoreTest#soIsAWriteToAServerThatAsksToSlowDown`.

**A lead.** A job that committed during a load's listing could have only some of its files loaded, as `ParquetFilesTest#aJobThatCommitsDuringAListingIsLoadedWhole` shows. A load now lists twice, and neither listing may show an unfinished job.
