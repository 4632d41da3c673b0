# H21: a dead gateway's transaction went on backfilling

**Found by** a tester that checked a record against the promises.

**How it showed.** It could never commit, since its writes had died with the gateway, but other DDL on its view got `55006` until
the backfill ended.

**Cause.** Only the wait for the writes was timed, and a restarted gateway counted as alive.

**Fix.** A gateway repeats a request until it is decided. The leader ends a backfill whose writes have not been asked about for 20
s.

**Test.** `OrphanedTransactionTest`.

**Cost.** A gateway that is paused or cut off from the leader for 20 s loses such a transaction, with `57P03`.
