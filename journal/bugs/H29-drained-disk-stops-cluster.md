# H29: a drained worker's full disk stopped the cluster

**Found by** a tester of the operator's tools.

**How it showed.** Another program filled one of four workers' disks, and the operator drained that worker. For as long as it ran, every
`INSERT` and pin got `53000`, and all sources stood still.

**Cause.** The leader went by the fullest disk of all workers that were up, whether or not they had replicas.

**Fix.** A worker to which the placement gives no replica reports no strain on its store. It goes by the placement and not by its files,
since it keeps an outdated replica until three others are in sync.

**Test.** `BoundsTest.theFullDiskOfADrainedWorkerHoldsNothingBack`.
