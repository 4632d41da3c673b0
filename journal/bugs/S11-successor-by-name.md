# S11: a pin followed the grants of a namesake

**Found by** a tester of migrations and rights.

**How it showed.** After a replacement and a rename, a `REVOKE` did not hold at a pin, and a standing grant gave `42501` there.

**Cause.** `Restriction` took the relation that has the old name today for the new version.

**Fix.** The catalog lists the earlier ids of each relation that has replaced another, and the check goes by those.

**Test.** `GrantsTest.aPinFollowsTheGrantsOfAViewThatIsReplacedAndRenamed`.

**Cost.** `Catalog` has a new stored field, with up to 1,000 ids for each relation. A replacement that is in a snapshot of an earlier release is not
listed, so a pin from before it needs `pg_read_all_data` to read that view.

**A regression.** A tester of this fix found that a subscriber got `42501` when two views had swapped names and the old one was dropped. The
running check still asked for the first plan's relations. It now goes by what the names stand for, as the stream does
(`GrantsTest.aSubscriptionOutlivesTheViewThatItsNameFirstStoodFor`).
