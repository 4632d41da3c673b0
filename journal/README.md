# Journal

One file for each key design decision: the problem, the options with their numbers, the choice, and
what went wrong.

## Foundations

- [Starting points: what we take from barrier snapshots and epoch-versioned storage](starting-points.md)
- [Committing an epoch, and recovering from a failure](commit-and-recovery.md)
- [The Raft library: MicroRaft, not Ratis](raft-library.md)
- [The restart rule](restart-rule.md)
- [Keeping epochs rising across gateways](rising-epochs.md)
- [Changing the coordinators](changing-coordinators.md)
- [Recovery times](recovery-times.md)
- [Who writes to a socket](network.md)
- [How long an epoch is](epoch-length.md)
- [What an epoch costs when little changes](idle-epochs.md)
- [How users' writes run](user-writes.md)
- [A schema for what the coordinators store](stored-schema.md)

## Storage

- [The shard store](shard-store.md)
- [An aggregate's state as the view's table](state-as-the-table.md)
- [The write path: from a decoded batch to three disks](write-path.md)
- [Eviction](eviction.md)
- [Keeping a node within `--memory`](memory-budget.md)
- [Long pins](archives.md)
- [Each copy compacts for itself](who-compacts.md)
- [Reading fsync and rename against the manual](fsync.md)
- [Backup and restore](backup.md)

## SQL and views

- [The SQL front end](sql-frontend.md)
- [Exact numerics at the speed of longs](numerics.md)
- [Combining before the exchange](combining-before-the-exchange.md)
- [Aggregates under retraction, and their errors](aggregates-under-retraction.md)
- [Top-N when the leaders are the hottest rows](top-n.md)
- [Keeping joins, top-N and expiry out of ordered tables](ordered-tables.md)
- [Operators that store fewer keys and bytes](fewer-stored-bytes.md)
- [Views in a small heap](views-in-a-small-heap.md)
- [Operators whose work is far larger than their input](bounding-bursts.md)
- [Joins and extremes that store less](cheaper-joins.md)
- [An index is a hidden view](indexes.md)
- [Reprocessing inside live epochs](reprocessing.md)
- [History that Kafka no longer has](history-that-is-gone.md)
- [Time zones](time-zones.md)

## Input

- [Reading Kafka](kafka-reading.md)
- [One reader for all of a worker's lanes, within one budget](sharing-readers.md)
- [Decoding JSON](json-decoding.md)
- [Events that are not the row, and keys](wrapped-events.md)
- [Avro by way of JSON, and logging in to brokers](avro.md)
- [Which record of an upsert key wins](upsert-order.md)
- [CSV and JSON as people write them](untidy-input.md)

## Serving

- [How a gateway runs sessions](gateway-sessions.md)
- [How queries reach their rows](query-paths.md)
- [The cost of a point query](short-path.md)
- [What a dashboard's read costs](small-reads.md)
- [The slowest queries and events of the main job](tail-latency.md)
- [Refusing queries, and what a query costs](admission.md)
- [Where a subscription's changes come from](subscriptions.md)
- [A catalog that the ordinary planner reads](catalog-tables.md)
- [Credentials, users and TLS](security.md)
- [A console that shows only what is true](console.md)
- [The launcher's builds and JVM options](launcher.md)
- [Compiling before the load comes](warm-up.md)

## Load and scale

- [Bounding epochs, and cutting a backlog by time](backlogs.md)
- [Moving work off a slow or hot worker](balancing.md)
- [Moving work without a pause](moving-work.md)
- [Keeping one input from stopping the cluster](containing-failures.md)
- [A deaf gateway, many pins and a full disk](holding-the-cluster-back.md)
- [Placing copies, and moving them under load](placement.md)
- [From 4 workers to 1,000](scaling.md)

## Checking and measuring

- [The fault checker](fault-checker.md)
- [Model checking](model-checking.md)
- [SQL oracles](sql-oracles.md)
- [Fuzzing the parsers](fuzzing.md)
- [Reading our code against what it relies on](reading-the-specifications.md)
- [The baseline, and progress against it](baseline.md)
- [The main job and queries in release 0.1.0](release-0.1.0.md)
- [Giving Flink its best chance](flink-peer.md)
