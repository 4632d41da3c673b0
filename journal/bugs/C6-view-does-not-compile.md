# C6: an index that did not compile halted the workers

**Found by** the review of 14958fd2.

**How it showed.** `CREATE INDEX IF NOT EXISTS` found its index, so the gateway compiled nothing. The index was dropped, and the
coordinators created one that every worker died of.

**Cause.** A statement that had done nothing could come to do something, and workers compiled catalogs outside the guard around
views.

**Fix.** A `CREATE` that found its relation stays without effect, as in PostgreSQL. A worker that cannot compile a catalog finds
the relation by bisection and reports it as failing, which ends its build or suspends it.

**Test.** `ConcurrentDdlTest.ifNotExistsThatFoundItsRelationCreatesNothingLater` and
`SettingAsideTest.aViewThatDoesNotCompileFailsItsBuildAndStopsNoWorker`.
