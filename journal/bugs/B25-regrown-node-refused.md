# B25: a removed node could not join again after the upgrade

**Found by.** A tester of the fixes to the cluster and to the reading of Kafka.

**How it showed.** A node that had been removed under 0.2.0 came back as a gateway only.

**Cause.** [L21's fix](L21-upgraded-clusters-mix.md) took every folder without a generation id for a possible stranger's, although those
of 0.2.0 name their cluster.

**Fix.** Only folders of a cluster that 0.1.0 created are in doubt.

**Test.** `OldDisksTest.aRemovedWorkerWhoseFolderNamesItsClusterButNoGenerationJoinsAgain`.

**What is left.** In such a cluster, a node that was removed before the upgrade needs an empty folder. The log says so.
