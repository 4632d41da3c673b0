# B14: writes that the manual allows were refused

**Found by.** A tester of writes, and a tester that checked a record against the promises.

**How it showed.** Upserts over rows of 2 kB always got `53000`, a TRUNCATE of repeated rows `54000`, a lone long UPDATE `57P03`
beside a large write, and a lone upsert `40001` beside ADD COLUMN.

**Cause.** A small request was merged within one epoch, however long the stored rows were. TRUNCATE metered distinct rows but kept
every copy. The scan of a long statement took an epoch without waiting for locks. The last is H7.

**Fix.** A merge or TRUNCATE that holds over 4 MB becomes a large write, whose upserts go on from the row at which the last epoch
stopped. A long statement is planned again for each scan, and so waits like any other.

**Test.** `StagedWritesTest.aSmallUpsertMayRewriteManyLongRows` and `aTruncateTakesAnyNumberOfCopiesOfARow`, and
`ConflictTest.aLoneUpsertOutlivesANewColumn`.
