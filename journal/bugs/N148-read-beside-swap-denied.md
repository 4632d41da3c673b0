# N148: a query beside a swap was denied even to the owner

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** On three nodes, a lone `SELECT` got `42501` within two swaps by `DROP` and `RENAME`.

**Cause.** Its epoch had the old table, and the newest catalog, which judged it, no longer did.

**Fix.** If a relation has gone since the epoch that was confirmed for this very statement, that epoch's catalog judges it. This has every `REVOKE` that was confirmed before the statement came. The short path hands such a query over.

**Test.** `RacingRightsTest.aQueryThatADropOvertakesReadsItsEpochOrTheNext`.

**Not chosen.** Taking a later epoch, which the next swap could overtake again.
