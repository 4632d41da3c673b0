# N7: a sink was given up as its wait ended

**Found by** a tester of release 0.6.0's streams.

**How it showed.** A sink with healthy brokers waited for its view. When the wait ended, it stopped for good with "its backlog has passed max_backlog", and half an epoch stayed in its topic.

**Cause.** A span was left out of the limit only while it was open. Once closed it counted whole, and passing the limit deleted a backlog whether or not the sink was sending.

**Fix.** Slices report single epochs' changes apart from spans' sums, and only those count for `append`. No sink that sends is given up, and a keyed one [folds](../sink-backlogs.md).

**Test.** `SinkBacklogsTest.aSinkThatHasWaitedSendsADifferenceOfAnySize` and `whatAnAppendingSinkStoredWhileItWaitedDoesNotCountInAnOutage`.

**Cost.** A slice that is over its share of `max_backlog` reads its changes once more to count them.
