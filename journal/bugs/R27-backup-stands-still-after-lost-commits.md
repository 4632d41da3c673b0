# R27: a backup made no points after the cluster had lost commits

**Found by** a tester of the backups.

**How it showed.** After `--lost-coordinators`, a backup was `running` but made no points, and a restore brought the abandoned history back.

**Cause.** It took a manifest for its own if it knew the generation that wrote it, although that generation now ended before the manifest's epoch.

**Fix.** The rule of [R26](R26-sink-skips-writes-after-lost-commits.md): the manifest's last commit must lie on the way to the cluster's. If not, the backup stops and says so.
It could go on with new bases, but its points may be the only copy of those commits, and `keep` would delete them.

**Test.** `SinkHistoriesTest.aBackupStopsIfItHasCommitsThatTheClusterHasLost`.
It had not been seen to fail, and did when the fix was later taken out.

**Cost.** After such a loss, the operator has to create a backup with a new URL.
