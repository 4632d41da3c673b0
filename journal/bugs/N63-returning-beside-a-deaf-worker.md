# N63: a worker that returned beside a deaf one never caught up

**Found by** a tester of release 0.6.0's commits.

**How it showed.** The leader rolled back every 0.7 s, for good.

**Cause.** The deaf worker stayed in sync for want of others. The returning one asked it first in each generation, and each rollback came before its second try.

**Fix.** The deaf worker counts as down, so it is no sender, and the rollbacks end. Each generation also begins with another sender. See [the rescue](../rescue.md).

**Test.** `LastingFaultsTest.aWorkerThatReturnsBesideAnIllOneCatchesUp`.
