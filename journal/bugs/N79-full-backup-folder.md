# N79: a backup never freed its own full folder

**Found by** a tester of release 0.6.0's operations.

**How it showed.** With the folder full, a lower `keep` deleted nothing.

**Cause.** Old points go only after a manifest has given them up, and none could be written.

**Fix.** While uploads fail, they go without one. Leases are still read first. A restore of such a point that begins in that very moment fails, and names the missing object. The `oldest_time` of `tidemark.backups` moves on with them, though only in that leader's memory.

**Test.** `BackupSimulationTest.aFullStoreIsFreedOfThePointsThatHavePassedKeep`.

**A lower `keep` freed nothing** in a tester's probe. Nothing goes from the oldest base on, and a nearly empty shard got a new one only after 256 manifests. Such shards now follow once all others have later bases, which `BackupChainsTest` shows. The newest point still needs each shard's base and up to twice that in deltas. A full folder takes no new base, so the manual now first says to make room.
