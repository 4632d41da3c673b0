# H1: one costly UPDATE or DELETE stopped all commits

**Found by.** The review of 14958fd2.

**How it showed.** A condition with a power of a huge numeric held the epoch for minutes, through the statement's timeout and
through new generations.

**Cause.** Inside an epoch only rows and bytes were metered. The gateway also sent a cancelled write again, which is L18.

**Fix.** `Pace` runs a statement's expressions on runs of 1 to 32 rows, and counts their time. After 100 ms an UPDATE or DELETE
leaves the epoch and becomes a long statement, which can be cancelled. An upsert is merged over as many epochs as it needs. A long
statement that spends 500 ms on rows that others have updated starts again. Writes that would begin after 600 ms of an epoch's
writes wait for the next.

**Test.** `StagedWritesTest.aCostlyStatementIsSentOutOfTheEpoch`, `aCostlyUpsertIsMergedOverManyEpochs` and
`aStatementOnAFewKeysOfALargeTableRunsInTheEpoch`.

**Cost.** Short runs are slower than whole batches. One run is never interrupted, so an epoch can still be held for as long as 32
rows take.
