# N72: a pin inside a half-applied transaction could never read some views

**Found by** a tester of release 0.6.0's promises.

**How it showed.** PostgreSQL went away during a large transaction. `pin_epoch()` succeeded, and a view that joins its table was unreadable at that pin for good.

**Cause.** The pin asked `passes()`, which is false once the source stands still.

**Fix.** It asks `isBehind()`, by which `tidemark.relations` also gives its state. So a pin is refused exactly while a view shows as `behind` and has no prior version. Backups and subscriptions still get theirs.

**Test.** `PostgresHalvesTest.aPinIsRefusedOnlyIfItCouldNotReadEveryView`.
