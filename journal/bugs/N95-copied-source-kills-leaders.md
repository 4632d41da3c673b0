# N95: a copied source killed each leader at its failover

**Found by** a tester of release 0.6.0's mirrors and chart.

**How it showed.** A source that was made from another's `SHOW CREATE` followed a mirror. Each coordinator then died as it came to lead, at every start.

**Cause.** With another's list of mirrors, the source's log had the identity `not followed ID`. That was written into the option, whose parser refused it, and the leader ran the connector without any guard.

**Fix.** The parser reads such an identity, so what 0.6.0 has stored opens, and `RESUME` checks the option before it is logged. `SourceGuard` stands before each monitor, keeper and listing: what they throw rolls the open epochs back and stops that source. A trial that throws refuses its `RESUME`.

**Test.** `MirrorsTest`, and `ThrowingPartsTest`, in which each method of a connector throws in turn.

**Later.** The reviews of schemas and the amendment of a list go through the guard too. A trial before a move that throws counts as unreadable, and a check of a sink that throws refuses its statement. `ThrowingConnectorTest` and `ThrowingPartsTest` show these. No input is known that makes them throw. The comparison of a compacted topic's keys and the release of a slot need no guard: they run on threads of their own, and are tried again.
