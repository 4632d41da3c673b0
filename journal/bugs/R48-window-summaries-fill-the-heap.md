# R48: a view with hundreds of frames killed nodes

**Found by** a tester of the guards.

**How it showed.** 365 moving averages over 20,000 rows ended nodes of 1 GiB with an `OutOfMemoryError`.

**Cause.** `RowTree` let go of its nodes by their stored bytes. But each row in memory also had 730 summaries, which are not stored and were not counted.

**Fix.** Summaries are counted, and an operator keeps no tree after its turn. Calls that sum up the same column in the same way share their summaries in memory,
or one row's frames would not fit the allowance. The stored bytes are unchanged.

**First attempt.** Summaries got an allowance of their own, beside 2 MB of stored bytes. The wide rows of one frame did not fit that, and the test took 213 s. With one
allowance of 8 MB for what rows take in memory, it takes 22 s.

**Test.** `ManySmallPartsTest.aViewWithManyFrames`.

**Cost.** A window with long frames over hundreds of different columns reads its nodes again and again.
