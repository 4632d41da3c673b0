# H32: a new leader waited all over again for a dead gateway

**Found by** a tester of the core.

**How it showed.** A gateway was killed while its transaction backfilled, and the leader was restarted within 20 s. Other DDL on that view got `55006`
for 35 s, where the manual says 25.

**Cause.** The timer of [H21's fix](H21-orphaned-backfill.md) lived in one leader.

**Fix.** All coordinators hear the gateways' heartbeats. A leader waits 20 s only for a process that it has heard within that time, as a follower too,
and otherwise 3 s. That also ends the wait soon after the gateway has restarted.

**Test.** `OrphanedTransactionTest.aNewLeaderDoesNotStartTheWaitAgain`.

**Cost.** If a coordinator restarts, takes the lead and does not hear a live gateway for 3 s, that gateway's backfilling transaction fails with `57P03`.
