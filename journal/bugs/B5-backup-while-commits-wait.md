# B5: a backup failed while commits waited

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** With one of two nodes down, every shard could be read, and the backup failed.

**Cause.** It waited for `release_epoch`, which waits for a commit.

**Fix.** A release gets 3 s, and its failure is only a warning, since a pin lapses by itself.

**Test.** `ClusterCommandsTest.aBackupNeedsNoCommit`.
