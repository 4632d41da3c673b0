# N43: a widened `varchar` lost its last spaces

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** After a key was widened upstream and a new snapshot, `'AB12 '` became `'AB12'` and overwrote that row.

**Cause.** Any `varchar` was taken to fit any other, since a long value would fail. SQL cuts last spaces instead.

**Fix.** Such a snapshot is refused, as in [N86](N86-widened-postgres-column.md). For tables that 0.6.0 has left narrower than PostgreSQL's, a value that comes out shorter stops the source.

**Test.** `PostgresMigrationsTest.aWiderKeyIsFollowedOnceItIsWidenedHereToo`, and `ChangeRowsTest`.
