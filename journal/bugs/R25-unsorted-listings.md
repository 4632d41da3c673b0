# R25: a store that does not sort its listings lost live manifests

**Found by** a tester of the backups, by reading.

**How it showed.** With a stand-in that lists in no order and ignores `start-after`, `S3ObjectStore.list` returned the wrong names. The collector deletes the manifests that it returns,
and a restore takes the first for the newest. No real directory bucket was tried.

**Cause.** The order was trusted.

**Fix.** The store drops names that are not after the start, and lists the folder whole if the names are out of order.

**Not taken.** Refusing such stores would make what 0.4.0 wrote to them unrestorable.

**Test.** `S3ObjectStoreTest.listingsAreSortedAndBeginWhereTheyShould`.
It had not been seen to fail, and did when the fix was later taken out.
