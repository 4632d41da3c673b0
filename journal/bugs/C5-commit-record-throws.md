# C5: a committed record threw on every coordinator

**Found by** the review of 14958fd2.

**How it showed.** A transaction with writes dropped a build that was cancelled meanwhile, or three such transactions fitted only
in pairs. The epoch's record could not be applied, at any start.

**Cause.** Once its writes may have run a transaction must commit, but that was tried only in pairs, and a cancel was not checked
at all.

**Fix.** Each such transaction has a `Footprint` of the relations, names and users that it touches. No other change may overlap
it, so they commit in any order. A `DROP` whose build has ended counts as done. In a log of 0.2.0 a statement that fails all the
same is left out, and a new table keeps its rows under its name with its id appended.

**Test.** `ConcurrentDdlTest` and `EarlierLogsTest.writtenTransactionsThatFitOnlyInPairsKeepTheirTables`.

**Cost.** While a transaction's writes commit, DDL on its relations gets `40001` even where both could have succeeded.
