# N131: `max_staleness` passed old rows after a failover

**Found by** a tester of the operator's tools.

**How it showed.** After a new snapshot at a server with a shorter log, each restart of the cluster passed stale reads for a while.

**Cause.** Offsets are then positions plus a shift. A new monitor asked before it knew the shift, so the log seemed to end before what was read.

**Fix.** Its findings prove freshness only once it knows the committed state of the present snapshot, and the server has shown that history, as for [N132](N132-wait-after-a-failover.md).

**Test.** `PostgresServersTest.aMonitorProvesNothingUntilTheServerHasShownTheTablesHistory`.
