# K15: an upsert source's first view was published incomplete

**Found by.** A tester of the connectors.

**How it showed.** Retention removed records during the backfill. The source stopped, and `CREATE` succeeded with 500 of 6,001
keys.

**Cause.** Only replayed sources were watched, and a stopped source counted as drained.

**Fix.** `BuildSources.deadEnd` fails a build if any source that it is the first to read stops. It also fails it if another first
view has made the source go on without records meanwhile.

**Test.** `WholeVersionsTest.theFirstViewOfAnUpsertSourceFailsIfTheSourceStops`.
