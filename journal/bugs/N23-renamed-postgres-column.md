# N23: a new snapshot made a renamed column NULL

**Found by** a reading of the manual, which allowed it.

**How it showed.** The source stopped at the rename. The advised snapshot succeeded, and revenue was served as NULL.

**Cause.** Every missing column was filled with NULL.

**Fix.** `RESUME` notes in the source which columns no materialized view or sink reads. The snapshot is refused if any other is gone. The reader could have been told with each epoch, but then every new view would have opened it anew.

**Test.** `PostgresMigrationsTest.aNewSnapshotFillsOnlyColumnsWithNullThatNoViewReads`.

**A column that came back** stayed NULL, and a new view could read it, as a tester's lead said. Its table is now copied again, which `aColumnThatHasItsNameAgainGetsItsValuesAgain` shows. If it is back with a type that does not fit, the source stops.

**What is left.** A plain view counts as a query, so it does not hold a snapshot up, and then reads NULL.
