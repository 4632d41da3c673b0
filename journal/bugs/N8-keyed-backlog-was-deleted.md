# N8: a keyed sink's backlog was deleted

**Found by** a tester of release 0.6.0's streams.

**How it showed.** While the brokers were away, 1,000 items changed 100 times each. The backlog passed `max_backlog` and was deleted, so the topic kept sold items in stock. It lacked only 20 kB.

**Cause.** Deleting was the only bound on a backlog.

**Fix.** `BacklogLimits` keeps the sink's span open, so that further epochs add up to one difference for each key. [The design](../sink-backlogs.md) has the rules.

**Test.** `SinkBacklogsTest`, `FastBacklogTest` and `SmallBacklogsUnderFaultsTest`.

**Cost.** Consumers miss the states between the first and the last epoch of a fold.
