# An update beside a deleted key stopped a Debezium source

**Found by** a tester of the clients. No release had it.

**How it showed.** A record of a deleted key came in the same epoch and shard as an update that left a value out. The cluster rolled back, and
the source stopped with an internal error, again after each `RESUME`.

**Cause.** `UpsertRunner` looked for a row's `Flaw` in the stored rows, at a position in a copy that also held the tombstones.

**Fix.** It looks in that copy.

**Test.** `UnknownValuesTest.aDeletedKeyMayComeBackBesideAnUpdateThatLeavesAValueOut`.
