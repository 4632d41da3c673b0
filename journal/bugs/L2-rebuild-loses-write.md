# L2: a transaction that rebuilt a table dropped others' confirmed writes

**Found by.** The review of 14958fd2.

**How it showed.** A renamed a table, copied it to a new one and dropped it. B's writes in between were gone.

**Cause.** Nothing checked a table that a transaction had read and then dropped.

**Fix.** The term of L15 also holds for a table that is read and dropped, or read after the transaction has renamed it. Such a
transaction sends its terms to the shard even if it writes no row. A second hole was found by reading: the DDL reaches the
workers' catalog some epochs after the transaction's writes, and others' writes in those epochs would still have been confirmed
and dropped. So the commit closes the table, and writes wait until the build has left the catalog.

**Test.** `ConflictTest.aTableThatWasReadIsNotThrownAwayWithRowsThatCameLater` and
`WritesTest.aTableThatATransactionGivesUpTakesNoWritesUntilItsDdlHasTakenEffect`.

**Cost.** A rebuild of a table that is written all the time keeps getting `40001`, where PostgreSQL would make the writers wait.
Its writers have to pause, or the table is rotated first.
