# A rejected update that was read before its key's row hid that row

**Found by** a tester of the fixes to the sources.

**How it showed.** The first view of an upsert topic that had gained a partition counted 19,800 of 20,000 keys, with no error.
Release 0.2.0 counted all.

**Cause.** A rejected record of a key without a row was stored as a plain tombstone, which then beat the older record of the other partition.

**Fix.** That tombstone has a `Flaw`. An older record with values turns it into a row that is unknown.

**Test.** `UnknownValuesTest.aRejectedRecordThatIsReadBeforeItsKeysRowDoesNotHideIt`.

**Cost.** The row is also unknown if a delete lay between the two records.
