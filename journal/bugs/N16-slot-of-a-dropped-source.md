# N16: a dropped source's slot could stay for ever

**Found by** a reading of the code.

**How it showed.** The source was dropped while PostgreSQL was away, and the leader restarted. The slot then held all of the log.

**Cause.** Only the leader's memory knew of it, for an hour.

**Fix.** The change that drops the source logs an `OwedSlot`, and any leader tries until it is gone. It lies beside the catalog, so that no backup has it. Refusing the drop would have made a source of a lost server impossible to drop.

**Test.** `PostgresFaultsTest.aDroppedSourcesSlotGoesAlthoughItsServerAndAllNodesWereAway`.

A source that moved still left its slot, until [N203](N203-slot-of-a-moved-source.md).

**Cost.** The log keeps the source's password meanwhile. So a leader that has tried for 30 days gives up, with a warning.

**The opposite mistake** was found by reading. After a move to another server, a new snapshot or `DROP SOURCE` dropped any idle slot there that had the name in `slot`, whoever owned it. Now the reader first checks that the name is free, and has an epoch commit the server's identity before it makes the slot. A named slot is dropped only on that server. `PostgresFaultsTest.anotherClientsSlotOfTheSameNameIsNeverDropped` shows it.
