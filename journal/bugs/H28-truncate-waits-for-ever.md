# H28: a TRUNCATE waited for ever after its pin was released

**Found by** a tester of the operator's tools, who also found the cause in a heap dump.

**How it showed.** On 3 of about 20 nodes, a `TRUNCATE` of 44% of the disk stayed two thirds done after the release of the pin that it had
[waited for](H27-truncate-fills-the-disk.md). Its table could not be read until a restart.

**Cause.** Each merge that ran out of room raised the estimate for the next by a tenth, and only a checkpoint that succeeded reset it. After
the release the merge would have fitted, but not by that estimate. No other checkpoint fitted either.

**Fix.** The raised estimate falls by 2% with each sweep of the store, so the merge is tried again.

**Test.** `NewSegmentTest.aRewriteThatWasGivenUpIsTriedAgainThoughNoOtherCheckpointFits`.

**Cost.** A merge that really does not fit is tried about every fifth sweep, for as long as only the raised estimate speaks against it.
