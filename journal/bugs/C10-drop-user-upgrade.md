# C10: a cluster of 0.1.0 in which a user had been dropped never started again

**Found by** a tester of the operator's tools.

**How it showed.** Each coordinator of 0.2.0 died as it replayed the log, because a commit named a version of the catalog that it
did not have.

**Cause.** The log holds commands, and new code runs them again. `DROP USER` had come to raise the version by 2, where 0.1.0
raised it by 1.

**Fix.** The statements of 0.1.0 lack the field `needsGrants`, which tells them apart whatever the folder's `identity` says. So
that no later change of `apply` repeats this, each leader first logs `Adopt` with the `Rules` that its records follow, and earlier
records keep theirs. `Adopt` also repairs what had halted a cluster: it drops builds with a dangling id, and suspends a published
view that scans a missing relation. A command that meets a bug in `apply` fails with `XX000`, and no longer stops the node.
A folder's `identity` keeps its earlier format until the coordinator has applied `Adopt`.

**Test.** `StoredLogsTest` opens clusters of both releases whose logs have no snapshot: one of 0.1.0 that 0.2.0 has failed to
start, one of 0.2.0, and one that C1 has halted. `EarlierLogsTest` has the repairs.

**Cost.** The log has a new record and the snapshot a new field, so 0.2.0 cannot open a folder once this release has led it. The
check of transactions in pairs stays in the code, for old logs alone.
