# V5: with over 512 shards, a top-N that kept its state read as empty

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** `ORDER BY … LIMIT` over a view had no rows after that view was replaced.

**Cause.** Kept state goes by the operators' positions. Those were planned for the cluster's shards, where a top-N has a funnel,
but queries compile a view for one shard, and so looked in another table.

**Fix.** `KeptState` records the number of shards that it was planned for, and the view is always compiled for that. For a view
that release 0.2.0 planned, the funnel is inferred if the kept tables do not fit the operators without it. The rows were always
stored.

**Test.** `KeptStateTest.aTopNKeepsItsRowsOnManyShards`.

**Cost.** A new stored field.
