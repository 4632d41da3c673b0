# N91: half of a running job's files was loaded

**Found by** a tester of release 0.6.0 against outside systems.

**How it showed.** `COPY FROM` loaded the finished tasks' files of a Hadoop job, although `_temporary/` lay beside them.

**Cause.** A running task's file is not listed until it is closed, so that folder had only folders. Both stores left those out of a listing.

**Fix.** `ObjectStore.walk` names folders too, and `JobMarks` judges them as it does objects. It also knows `__magic`, Hive's staging folders and EMR's `_$folder$` marks.

**Test.** `FilesTest.aSourceSaysThatItHasNoFileAndWaitsForAJobThatHasOnlyFolders`, `S3ObjectStoreTest.theMarksOfFoldersAreNamedApartFromTheObjects` and `JobMarksTest`.

**Cost.** An empty `_temporary/` that a job has left bars the new files beside it until it is deleted.
