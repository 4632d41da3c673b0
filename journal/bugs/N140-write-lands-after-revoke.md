# N140: a write landed long after its `REVOKE`

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** A transaction's `TRUNCATE` waited for its backfill, and then erased a row that was written after its user had lost the table.

**Cause.** The writes' rights were confirmed once, before the backfill.

**Fix.** A write has a `Permit`, which asks a confirmed catalog. It is renewed after each wait: a backfill, the preparation of a commit, and each time that the shard turns the write away for a lock, for room or as late.

**Test.** `RacingRightsTest.writesNeedTheirRightsAfterTheBackfill` and `aLoneWriteLosesItsPermitWithItsRight`, and `WriteCallTest`.

**The same mistake elsewhere.** Lone writes and plain commits that waited for a large write were not judged again. Nor was a portal that was suspended at a row limit, which is how pgjdbc fetches. `Resumption` now judges it at each further Execute, and lets it finish a relation that was dropped. `LostRightsTest.aSuspendedPortalEndsWithItsRight` shows that.

**Cost.** One round to the coordinators after a backfill, for each offer of a waiting write, and for each further Execute of a portal. The built-in user pays none, and a lone write that does not wait pays one only if the catalog has changed.

**Left.** A write that the shard has begun goes on, as a running statement does in PostgreSQL.
