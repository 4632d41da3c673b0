# N203: a source that moved left its slot behind

**Found by** the tester of this round's fixes of the PostgreSQL source.

**How it showed.** After another `port` and a new snapshot, the first server kept the slot and all its log, also after `DROP SOURCE`.

**Cause.** Only a drop logged an `OwedSlot` ([N16](N16-slot-of-a-dropped-source.md)).

**Fix.** A change of address logs one too. It is due once a later snapshot has committed, or the source is dropped, since a mistyped address must cost nothing. Two addresses may lead to one server, and a promoted standby has its primary's identity. So the servers' start times are compared, and a slot that is further than the old one came is left alone.

**Test.** `PostgresFaultsTest.anotherServerIsFollowedOnlyAfterANewSnapshot`, and `aSlotOutlastsAnotherNameOfItsServer` for the opposite mistake.

**Cost.** The log keeps the old address with its password until then. If a name in the DNS moves, no address leads to the old server, and its slot stays.
