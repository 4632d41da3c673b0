# C4: pins between DDL statements killed the coordinators

**Found by** the review of 14958fd2.

**How it showed.** All ran out of memory at the same snapshot, and again at each start, so the pins never lapsed.

**Cause.** The snapshot had a whole catalog for each readable epoch, and each leader started the pins' timers afresh.

**Fix.** `CatalogDelta` stores each catalog as its difference from the one before, and they share their parts in memory too. The
leader logs the pins' ages every 30 s, and the next one goes on from them.

**Test.** `SnapshotTest` and `PinTimersTest`.

**Cost.** The snapshot has a new field, and the log a new record.
