# L13: a write landed in a table that had lost its name

**Found by.** A tester of writes, and a tester that checked a record against the promises.

**How it showed.** Rotating a table by RENAME, copy and DROP lost confirmed writes, also lone INSERTs. A lone write that met a
swap got `42P01`.

**Cause.** Writes travel by id, and the shard never asked whether that id still had the name that the statement used.

**Fix.** Every request that commits now starts with its `Terms`, which `ShardWrites.commit` checks once: among them each table's
name in the committed catalog of the transaction's epoch, so that its own renames do not count. A renamed or dropped table gives
`40001`. `LoneWrite` binds a lone statement again after any `40001`. That covers TRUNCATE, COPY and large writes too.

**Test.** `ConflictTest.aTransactionDoesNotWriteATableThatHasLostItsName`, `aLoneStatementIsBoundAgainToTheTableThatHasTheName`
and `aTransactionsOwnRenameIsNoConflict`.

**Cost.** A new protocol revision. A lone COPY cannot be run again, and gets `40001`. The list of large writes in shard 0 has a
second form, and the first is still read.
