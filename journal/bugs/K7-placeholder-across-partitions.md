# K7: a placeholder ignored the records of other partitions

**Found by** the review of 14958fd2.

**How it showed.** After its key had moved to another partition, an update got a value that the old partition had already
replaced.

**Cause.** Only the owning partition's records could give a value.

**Fix.** `PartialUpdates` applies all of a key's records in the order of their times. It remembers which columns were taken from
another partition, and a record that comes from there later still corrects them.

**Test.** `UpsertSourceTest.aValueThatIsLeftOutComesFromTheKeysLastRecordInAnyPartition`.

**Cost.** Until the old partition has been read that far, the row shows the older value.
