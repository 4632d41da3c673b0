# N101: a backup began anew below an unmounted folder

**Found** by a model that tried the leads of a review of release 0.6.0. With the mount point empty, the backup made its folder again on the node's own disk, and showed `running` with points that the shared folder lacked.

**Cause.** A folder that is missing lists as empty, and a writer that found no manifest took its prefix for new.

**Fix.** The leader logs in the catalog that a backup has begun at its address. From then on a prefix without manifests is an error, whose way on is to mount it, or to drop the backup and create it again. Memory alone would not do, since a machine that restarts is the likeliest to lack its mount. A round also reads the last manifest before it writes the next, so that none lands below the mount point and passes for the backup. That costs one read each 3 s. Archives had the same fault after a restart, and now go by [what leaders have logged](R117-copy-forgets-what-it-compared.md).

**Leads.** S3 took every 404 for a lost object, and the folder store took a missing folder for one. Both were so. See [the kinds of failure](../skipping-is-logged.md). A missing bucket or folder now makes the audit record no loss, no manifest count as damaged, and no file of an archive count as absent.

**Tests.** `BackupSimulationTest#noBackupBeginsAnewBelowAFolderThatIsNoLongerMounted`, `#aBackupWhoseStoreHasLostAllIsMadeAgainAsItsErrorSays`, `FolderObjectStoreTest`, `S3ObjectStoreTest#onlyAMissingKeyIsAnObjectThatHasGone`, `ArchivedPastTest#noArchiveBeginsAnewBelowAnEmptyMountPointAfterARestart`.

**Left.** A folder that is not mounted when a backup is created cannot be told from a new one. Nor can one that goes in the milliseconds between that read and the write.
