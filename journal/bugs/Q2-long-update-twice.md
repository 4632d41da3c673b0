# Q2: a large UPDATE changed one row twice beside a DELETE

**Found by.** The review of 14958fd2.

**How it showed.** `SET id = id + 1000000` moved a row onto a key that another session had just freed, and a later piece moved it
again.

**Cause.** Each piece was compared with the stored rows, which by then held the earlier pieces' output.

**Fix.** A piece can meet an earlier output only under a key that someone else has vacated since the scan. The check of L17 finds
that, in tables with and without a key, and the statement is taken back and starts again.

**Test.** `StagedWritesTest.aLongUpdateDoesNotTakeItsOwnRowsForThoseThatOthersHaveDeleted`.
