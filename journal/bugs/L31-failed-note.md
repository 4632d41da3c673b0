# L31: a note that could not be saved counted as kept

**Found by** a tester of the fixes, as a hole in the fix for [L5](L5-mixed-histories.md).

**How it showed.** Three nodes ran out of inodes, so their logs grew but no file could be created. An `INSERT` was confirmed. With old logs
on the coordinators and all nodes restarted, it was lost unnoticed. Each failed note also logged a stack trace.

**Cause.** `NoteFile.save` logged a failure and returned, and `HistoryKeeper` reported the commit as kept all the same.

**Fix.** Only a saved note counts. The worker tries again at the next notice, and logs only the first failure in a row.

**Test.** `HistoryKeeperTest.aNoteCountsOnlyOnceItIsOnTheDisk`.

**Cost.** While two replicas of a shard can save no note, no new commit is served or confirmed.
