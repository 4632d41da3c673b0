# N161: a long DELETE was compiled inside the epoch

**Found by** the tester of the cluster, after [N94](N94-composite-keys.md).

**How it showed.** 20,000 alternatives of `(a = … AND b < …)` killed a node of 1 GiB. 25,000 composite keys held all commits for 5 s.

**Cause.** A lone `UPDATE` or `DELETE` was decoded, planned and compiled twice on the lane, outside every pool. Only its rows and the time between them were bounded.

**Fix.** `EpochWork` bounds the input of those steps, since they cannot be stopped. Beyond 1 MiB with its parameters, or 5,000 terms, the statement finds its rows as a query does, and is charged as one. The gateway merges an `ON CONFLICT` clause of that length itself.

**Test.** `StagedWritesTest`: `aLongStatementIsNotCompiledInTheEpoch` and `aLongUpsertIsMergedByTheGateway`. On one node the 25,000 keys now take 1.4 s, and other writes wait 0.1 s. The 20,000 alternatives get `54000`, as a `SELECT` does.

**Cost.** Such a statement takes one more epoch, and can meet a conflict, which the gateway tries again.

**What failed.** Asking the `WorkLimit` in the compiler was dropped unbuilt: those who make operator trees do not expect `Reached`.
