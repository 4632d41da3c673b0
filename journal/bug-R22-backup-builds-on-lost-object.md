# R22: a backup went on making points that needed a lost object

**Found by** a tester of the backups.

**How it showed.** One base was removed from the store. The backup stayed `running`, also through a restart, and none of its later points restored.

**Cause.** `BackupWriter` went on from the newest manifest's chains, and nothing ever looked at the objects again.

**Fix.** `BackupAudit` lists all that the newest point needs, at each opening and every 20 s, and reads 4 MiB of it back in turn. On a loss the
writer claims its prefix again, which gives each shard a new base. The manifest records the loss, so every leader shows it. This also covers a lost
or damaged manifest, which was a lead of the same tester.

**Options not taken.** A check at the opening alone misses a loss for as long as one leader lasts. Reading everything back in each pass costs three times
the state every 20 s. Keeping the pieces of 4,096 manifests would take over 100 MB of the leader's heap, so it keeps hashes of the names. A listing alone does
not prove a loss, and neither does a failed read of what the collector may have taken meanwhile.

A tester of the fix found that a turn of reading never ended with three workers, since it followed the newest point and they wrote faster. A turn now has a fixed end.

**Test.** `BackupSimulationTest.aBackupStartsAfreshOnceAnObjectIsLost`, `objectsAreReadBackAgainAndAgain` and `whatIsCollectedIsNoLoss`.

**Cost.** Up to about 18 GB and 550,000 reads a day, and two or more listings every 20 s. Manifests gain a field.

**Limits.** In a large backup, damage within an object is found only when its turn comes, or ends with the shard's next base. What only older points need is not looked at.
