# B15: BEGIN hid that half a string had committed, and a failed COPY cost a session its 57P01

**Found by** a tester of writes, and a tester of clients.

**How it showed.** An error or a `ROLLBACK` promised no effect, though an `UPDATE` stayed. An idle session was closed without a
word at SIGTERM.

**Cause.** `BEGIN` cleared the note of the early commit. The last message of a failed `COPY` counted as the start of a request.

**Fix.** The note lasts until the block ends, so its first error or its `ROLLBACK` gives `40003`. The rest of a failed `COPY` is
dropped without beginning a request.

**Test.** `TransactionTest.beginDoesNotHideThatPartOfItsStringHasCommitted` and `aSessionIsAtRestAfterAFailedCopy`.
