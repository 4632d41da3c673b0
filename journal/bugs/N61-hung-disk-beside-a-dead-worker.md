# N61: a hung disk beside a dead worker stopped commits

**Found by** a tester of release 0.6.0's commits.

**How it showed.** Nothing committed, although three of five nodes were sound.

**Cause.** Shards that had lost their other copy took the hung worker back. The generation then waited for it, and no replica moved before a generation's first commit.

**Fix.** The hung worker counts as down, so those shards are short of a copy and move. See [the rescue](../rescue.md).

**Test.** `LastingFaultsTest.bothAtOnceAmongFiveNodes`.
