# B3: a large write left unrelated views stale

**Found by** a tester of faults.

**How it showed.** Beside an `UPDATE` or `TRUNCATE` of 2 million rows, a count of other events trailed by up to 6.7 s.

**Cause.** A large write got a turn in every epoch, sized by what the turn took on its own lane. In a profile, the later stages and the other
replicas took several times that, and commits came up to 1.5 s apart. Three such epochs could wait at once, and events queued behind them all.

**Fix.** `WriteSequencer` gives large writes no turn while an earlier turn has waited 250 ms for its commit.

**Test.** `WriteSequencerTest.largeWritesPauseWhileAnEarlierTurnIsSlowToCommit`.

**Cost.** A large write can take longer where commits are slow. These are single runs of three nodes on four CPUs of a busy machine, with an index and
an aggregate view on the table. The first ran under a profiler. One turn that takes over 2 s by itself would still make views stale.

| | `UPDATE`: time, worst lag | `TRUNCATE`: time, worst lag |
| --- | --- | --- |
| Before | 41 s, 2.0 s | 23 s, 2.7 s |
| After | 48 s, 1.6 s | 23 s, 1.5 s |
| After, again | 37 s, 1.4 s | 20 s, 1.4 s |
