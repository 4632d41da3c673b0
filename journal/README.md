# Journal

One file for each key design decision: the problem, the options with their numbers, the choice, and
what went wrong. Begin with [the starting points](starting-points.md).

- [Refusing queries, and what a query costs](admission.md)
- [Aggregates under retraction, and their errors](aggregates-under-retraction.md)
- [Bounding epochs, and cutting a backlog by time](backlogs.md)
- [The baseline, and progress against it](baseline.md)
- [Combining before the exchange](combining-before-the-exchange.md)
- [Committing an epoch, and recovering from a failure](commit-and-recovery.md)
- [Eviction](eviction.md)
- [The fault checker](fault-checker.md)
- [Giving Flink its best chance](flink-peer.md)
- [How a gateway runs sessions](gateway-sessions.md)
- [An index is a hidden view](indexes.md)
- [Decoding JSON](json-decoding.md)
- [Reading Kafka](kafka-reading.md)
- [The launcher's builds and JVM options](launcher.md)
- [Model checking](model-checking.md)
- [Who writes to a socket](network.md)
- [Exact numerics at the speed of longs](numerics.md)
- [Keeping joins, top-N and expiry out of ordered tables](ordered-tables.md)
- [How queries reach their rows](query-paths.md)
- [The Raft library: MicroRaft, not Ratis](raft-library.md)
- [Recovery times](recovery-times.md)
- [Reprocessing inside live epochs](reprocessing.md)
- [The restart rule](restart-rule.md)
- [Keeping epochs rising across gateways](rising-epochs.md)
- [The shard store](shard-store.md)
- [The SQL front end](sql-frontend.md)
- [SQL oracles](sql-oracles.md)
- [Starting points: what we take from barrier snapshots and epoch-versioned storage](starting-points.md)
- [An aggregate's state as the view's table](state-as-the-table.md)
- [Top-N when the leaders are the hottest rows](top-n.md)
- [How users' writes run](user-writes.md)
- [Views in a small heap](views-in-a-small-heap.md)
