# Four leads on backups

**Found by** a tester of the backups, by reading.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| A copy that died before its first point blocked the next takeover. | The next copy remembered the owner of its point's manifest, and not the claim after it. | It takes the newest manifest's standing, if that has no later point. | `BackupSimulationTest.aCopyThatDiedBeforeItsFirstPointBlocksNoTakeover` |
| A pass of deletion went on after `PAUSE` or `DROP`. It deleted only what had passed `keep`. | Nothing told it. | The writer closes its collector. | `BackupOwnersTest.aPassOfDeletionEndsWithItsBackup` |
| A frozen leader could write a manifest whose number a new owner had collected, and go on from it. | Only a taken number fenced it. | After each manifest it checks that the one before is still there. | `BackupOwnersTest.aLeaderShowsNoPointThatItWrote…` |
| A collector could delete the probe of fencing, which then blamed the store. | The probe had the number 0. | It has the highest number. | `BackupOwnersTest.aCollectorLeavesTheProbeOfFencingAlone` |

Each test fails with its fix taken out. The last three were written later, and act as the other party between two calls of a simulated store. None of those races was seen on real processes.
