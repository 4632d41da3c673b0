# Q17: a stream doubled a row after its view's index had failed for a moment

**Found by** a tester of clients.

**How it showed.** The client's copy had a row twice, or kept a deleted one.

**Cause.** Both sides of a change were read with the later epoch's errors, and through an index that lacked the row at the earlier
one.

**Fix.** Changes are read from the relation itself, never from an index, and each side with its own epoch's errors.

**Test.** `StreamChangesTest.aRowIsNotDoubledWhenItsIndexFailsAndRecovers`.

**Cost.** Resuming a range query compares the whole relation, and not just the index's range.
