# R23: a second backup deleted a paused one's points

**Found by** a tester of the backups.

**How it showed.** A paused backup got another spelling of its endpoint. A new one with the old spelling and a short `keep` was let onto its prefix.

**Cause.** A manifest named its author by the address alone, and `SET` can change that.

**Fix.** It also names the backup. The name and the URL cannot change, so they find the owner. A manifest of 0.4.0 has no name, and then any other backup with that URL
counts as its owner, unless the asking one exists already and has the very address.

**Not taken.** Comparing only URLs would forbid the same bucket and prefix on two servers.

**Test.** `BackupSimulationTest.aPausedBackupKeepsItsPrefixWhenItsEndpointChanges`.
It had not been seen to fail, and did when the fix was later taken out.

**A needless refusal.** With one URL on two servers, that rule refused `RESUME` to a backup that 0.4.0 had paused, once its endpoint had changed. The other backup now counts only if
its own server has that manifest too, or cannot be asked. `BackupOwnersTest.aBackupOfRelease040ChangesItsEndpoint…` failed without that.
