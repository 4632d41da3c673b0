# B40: a far worker was shown as catching up for good

**Found by** a tester of the core.

**How it showed.** Once a far worker's replicas had moved away, `tidemark.nodes` said that it had yet to be given copies. A rolling restart waits
until every node is `up`, so it could not go on, and nothing named the cause.

**Cause.** [H17's fix](H17-replica-never-in-sync.md) leaves far workers out of the placement, and the report took that for a placement that was still to come.

**Fix.** Such a worker is `up`, and its `detail` says why it has no copies. One on probation or cut off from the others is still `catching up`, since that ends with the fault.

**Test.** `CatchingUpTest.aFarWorkerLeadsNothingAndKeepsNoReplicasThatNearOnesCanTake`.
