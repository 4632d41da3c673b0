# An export could call a sound log damaged

**Found by** `ConcurrentReadsTest`, once, on a machine with a load of 175.

**Cause.** An export noted where the log held its last delta when it was created, and opened the log only for its first chunk. In between, compaction could log the tail of a replica that got no deltas again, and delete the old file.
The transfer failed, the replica was rewritten needlessly, and the next try worked. Nothing was lost.

**Fix.** The export looks the position up while it opens the log, under the lock that excludes both steps of compaction.

**Test.** `SpaceTest.anExportFindsADeltaThatWasLoggedAgainBeforeItsFirstChunk` gives the same error without the fix. That the chance failure took this path is inferred from its error, and not traced.
