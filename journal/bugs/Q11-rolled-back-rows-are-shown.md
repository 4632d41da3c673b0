# Q11: rows of a large write that was rolled back were shown

**Found by** the review of 14958fd2.

**How it showed.** They appeared in `tidemark.skipped_rows`, and in a stream that resumed from a `PIN EVERY` pin.

**Cause.** A view's skipped rows are a table with no inputs, so the lock of a large write did not reach them. Subscriptions pinned
epochs in the middle of such a write, and read the pin with the later epoch's errors.

**Fix.** Reads of skipped rows wait for a large write under their view. No such epoch is pinned (B1), and changes are read with
both epochs' errors (Q17).

**Test.** `SkippedRowsLockTest`, `SubscribeTest.noEpochInTheMiddleOfALargeWriteIsPinned`.
