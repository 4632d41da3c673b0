# N56: cleaning a logged window's log killed nodes

**Found by** a tester of release 0.6.0's windows.

**How it showed.** Nodes ran out of heap for 600,000 rows of one key of 300 bytes, or 160 rows of 500 kB.

**Cause.** A step of a round rewrote all that 256 partitions keep, whatever its size, and the log repeats the key in each row. The buffer of a shard's changes grew without asking for room, although its code looked as if it did.

**Fix.** A step takes as many partitions as fit 1 MB, and wide rows are paid for from the view's budget. A partition that keeps over 8 MB sends its shard to the trees, which go bit by bit. That move now pays for what it writes. The new test also showed that the move back took a page of leaves at once, which is up to 16 times as large as rows, so it now stops at a page of those. A view's buffer of changes asks for twice its size, so any other such case suspends the view and ends no node.

**Test.** `LoggedWindowsTest.aRoundWritesLittleInATurnWhateverIsKept`.

**Not chosen.** A cursor within one key needs a new stored field, and rows with equal times have no order that outlasts an index.

**Cost.** A round looks at each kept row once more. A shard with such a key works at the trees' speed.

**Leads not tried.** Sweeps, refreshes and followers still pay by estimates. The buffer's guard stands behind them.
