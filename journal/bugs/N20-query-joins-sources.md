# N20: a query or a plain view showed two sources far apart

**Found by** a tester of release 0.6.0's streams.

**How it showed.** One topic's broker was away for 12 s. A plain view that subtracted its sales from deliveries showed over 20 units, where there had never been any.

**Cause.** Skew was judged only for pairs of sources that meet in a materialized view.

**Fix.** Each commit says of each source by when its newest event had arrived, and whether it trails any other. A statement that reads two relations compares those. See [the design](../statements-in-step.md).

**Tests.** `SkewTest.aStatementIsRefusedOnlyWhileSourcesThatNoViewJoinsAreApart` and `SourcesInStepTest.aStatementThatJoinsSourcesIsRefusedWhileTheyAreApart`.

**Cost.** Eight bytes and a comparison for each source in a commit. A point query tests one flag.
