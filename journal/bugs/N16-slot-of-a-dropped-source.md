# N16: a dropped source's slot could stay for ever

**Found by** a reading of the code.

**How it showed.** The source was dropped while PostgreSQL was away, and the leader restarted. The slot then held all of the log.

**Cause.** Only the leader's memory knew of it, for an hour.

**Fix.** The change that drops the source logs an `OwedSlot`, and any leader tries until it is gone. It lies beside the catalog, so that no backup has it. Refusing the drop would have made a source of a lost server impossible to drop.

**Test.** `PostgresFaultsTest.aDroppedSourcesSlotGoesAlthoughItsServerAndAllNodesWereAway`.

**What is left.** One leader gives up after 30 days, with a warning, and so forgets the password.
