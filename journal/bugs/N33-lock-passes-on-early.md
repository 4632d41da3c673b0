# N33: a lock passed on before its last holder's write showed

**Found by** a tester of release 0.6.0's promises.

**How it showed.** With one of two nodes down, a holder's write lay in an epoch that was logged but not served. The next holder got the lock after 18 s, read without that write, and took the same invoice number. It was the same if the holder's gateway had died.

**Cause.** Both paths waited for a time. That bounds when a write can begin, but not when its epoch is served.

**Fix.** Each coordinator's vote has a mark, which changes when a lease with keys lapses, when a gateway reports a doubt, and with each start and era. A gateway that sees a new mark first commits two empty writes. See [advisory locks](../advisory-locks.md#after-a-doubt).

**Test.** `LockHandoverTest.noWriteOfTheLastHolderAppearsUnderTheNext`.

**The same mistake elsewhere.** A gateway that started again gave up its last run's keys with its first claim, with no wait at all. Leases now belong to a run, which `aGatewayThatStartsAgainDoesNotFreeTheLocksOfItsLastRun` checks.

**Cost.** Two commits for a gateway's first lock, and for its first after each doubt.
