# L9: a restore came up as an empty cluster

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** One coordinator started without the backup, was elected, and formed an empty cluster with its own number of shards.

**Cause.** The first leader read only its own folder's origin.

**Fix.** Until a cluster is formed, each coordinator's heartbeat carries its origin. A leader takes any that it hears of, and forms an empty
cluster only once all have said that they have none.

**Test.** `RestoreTest.oneCoordinatorWithTheBackupIsEnoughWhoeverLeads`.
