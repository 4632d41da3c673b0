# Every change in 0.4.0

These need no action. [The upgrade guide](../releases/upgrading-from-0.3.0.md) has the others.

## Added

- `bench failover --fault` takes a list of faults, which may overlap, and prints figures for each. `prepare --memory` caches the classes of nodes of 4 GiB or more.
- [Large queries](../docs/sql.md#large-queries) spill to disk where they failed with `54000`, use all of a gateway's free CPUs, and are planned by counted rows. Up to 16 large scans run on a gateway, where a third one was refused.
- A look-up by a view's key reads one shard also if the key passes through `coalesce`, a cast or `UNION ALL`. A replacement [keeps a view's key](../docs/sql.md#keys-and-indexes).
- Tables and their indexes stay readable during a [large write](../docs/clients.md#large-writes), and `pin_epoch()` waits for one only if a critical view does.
- A view that cannot keep up [falls behind alone](../docs/views.md#views-that-fall-behind), and the others stay fresh. The option `priority` and `ALTER MATERIALIZED VIEW … SET` say which may. The sources of critical views are read first.
- [`tidemark.view_costs`](../docs/monitoring.md#costs), [`tidemark.incidents` and `tidemark.freshness`](../docs/monitoring.md#incidents) show which view costs what, and when and why views were stale. The console shows all three, and marks failing views and sources that have rejected events. `EXPLAIN ANALYZE` shows the rows and the time of a query's operators.
- [Serving nodes](../docs/operations.md#serving-nodes) answer queries from replicas of their own, for which no commit waits: the role `serving`, and `cluster up --serving N`.
- Sources read [Protobuf](../docs/formats.md#protobuf) with a schema registry.
- A source with [`on_error = 'stop'`](../docs/sources.md#stopping-at-a-bad-event) stops before an event that it cannot read, and `RESUME WITH (reject = …)` passes that one. `timestamp_column` and `headers_column` give a record's time and headers.
- [Sinks](../docs/sinks.md) send committed changes to Kafka exactly once, as JSON or Avro, with the envelopes `upsert`, `append` and `debezium`.
- [`CREATE BACKUP`](../docs/backup.md) copies a cluster to S3 or a shared folder as it commits, and `--restore URL --at TIME` brings it back. A restore that was killed can be given again.
- [Window functions in materialized views](../docs/time.md#window-functions), and [recipes](../docs/recipes.md) that use them. In queries too, they now break ties by value and add floats exactly.
- A [cluster version](../docs/upgrading.md#without-a-stop), `ALTER CLUSTER FINALIZE UPGRADE` and `tidemark.nodes.release`.
- [Upgrades without a stop](../docs/upgrading.md#without-a-stop), from this release on, and the drill `bench upgrade`. `cluster restart` warms each new process up first, and waits until it has its share of the work.
- [Time zone rules](../docs/time.md#time-zones) ship with Tidemark, so an update of the JDK neither changes a view nor needs a full stop.
- `tidemark.relations.state` says whether a relation is `live`, `behind`, `failing` or `suspended`.
- Sources read Debezium's [documents from MongoDB](../docs/change-capture.md#mongodb), its infinite times without a schema, Avro's aliases, and schema ids in headers.
- The [types](../docs/functions.md#types) `char(n)`, `time`, `time(p)`, `timestamp(p)` and `timestamptz(p)`, with `current_timestamp(p)`, `localtime` and `make_time`.
- [`TUMBLE` and `HOP`](../docs/time.md#windows), in queries and views.
- `ALTER SOURCE … ALTER COLUMN … TYPE` [widens a column](../docs/sources.md#widening-a-column), and its views keep their state.
- [Functions in SQL](../docs/sql.md#functions), `ROLLUP`, `CUBE` and `GROUPING SETS`. Materialized views can have exact percentiles, `array_agg` and the other collections, and `now()` in an aggregate's `FILTER`.
- [`ASOF [LEFT] JOIN`](../docs/time.md#as-of-joins), [`approx_count_distinct` and `approx_percentile`](../docs/functions.md#approximate-aggregates), in views and queries.
- [Watermarks](../docs/time.md), `EMIT ON WINDOW CLOSE`, `tidemark.late_events`, and `late_events = 'skip'`, which frees old state. `tidemark.sources` and `tidemark.failures` each have one more column.
- [`bench peak-day`](runs/performance-up-to-0.5.0.md#the-peak-day) runs the main job under many troubles at once, and checks its answers. [`bench marrowgate --drill`](runs/performance-up-to-0.5.0.md#continuous-backup) loses the cluster under load and restores it.
- `COPY` takes an [`ENCODING`](../docs/clients.md#copy), such as `'WIN1252'`.
- Busy aggregates add to [packed groups](../docs/internals/store.md#packed-groups) in place, which takes less CPU time and somewhat more disk. Existing views gain this as events arrive.
- Reading JSON from Kafka, changing rows, scanning aggregates, counting distinct integers and keeping ordered indexes take less CPU time. ZGC's heap gets [huge pages](../docs/operations.md#memory).
- An epoch takes [fewer messages](../docs/internals/flow-control.md#large-clusters), above all in a large cluster. With groups, epochs last up to 500 ms, so that workers spend less of their time on commits.

## Fixed

- In a [cluster with groups](../docs/internals/flow-control.md#large-clusters), one late message no longer gets a whole group left out, nor does a leader's pause of a second cause an election.
- A transaction could get `72000` on a node that was removed while it was cut off.
- A cluster with groups could read a backlog hardly faster than new events arrived, even with idle workers.
- A backlog counts as lag also in the first epochs after a rollback, so other work goes on yielding to it.
- New subscribers no longer end with `57P03` on a gateway that follows thousands of look-ups by key.
- A subscription reads its string constants anew when a replaced view gives them another type. It used to keep the old type, and could miss rows.
- On most nodes, the threads that fetch from Kafka had the lanes' low priority, which delayed events on busy processors.
- A second failure stopped commits for seconds unless the first was over 20 s old. Other workers now [stand in](../docs/internals/flow-control.md) for a failed one's replicas after a second.
- A leading coordinator that is far from the other nodes hands the lead on (H30). Lost rows and deltas are sent again, and no longer roll the open epochs back.
- A write on an idle cluster no longer waits for its epoch to be 15 ms old, and large writes take less CPU.
- A transaction can create hundreds of sources or views without causing an election. Views that are built together read their history once.
- Topics on the same brokers share threads and requests. Views share the filters that they begin with, and [many small ones](../docs/views.md#where-groups-lie) cost less.
- The excess of a spike of queries is refused, so that the tables stay fresh, and an analytic query no longer holds up point queries on its gateway. What each connection usually asks goes ahead of a spike.
- Point queries whose rows are on other nodes take fewer messages and less CPU, and a full gateway loop has other CPUs send its replies.
- With three or more nodes, a leader whose clock is slow no longer holds `now()` back.
- `age()` of two instants in the hour that repeats when daylight saving ends equals PostgreSQL's. A stored view keeps the old result until it is replaced.
- `place IN (1, 2)` and `place = 1 OR place = 3` bound a ranking. `COPY` reads dates such as `23.11.2026` that can mean only one day.
  `pg_type` has `typreceive`, which Npgsql reads when it connects.
- In the console, a double click runs a statement once, changes that were rolled back are marked so, large results come in pages, a logout
  clears the User box, and a suspended view hides no other's freshness.
- A view's sum no longer goes wrong if a row comes and goes in an epoch that brings over 8 MiB of long keys or values to its shard of the aggregate. That could happen in 0.3.0.
- With `--lost-coordinators` left in, a coordinator on a disk from before the loss no longer votes with its old log.
- A worker's folder of 0.1.0 no longer mixes its rows into another cluster with its id, and a coordinator's no longer takes one over (L21). A cluster that 0.1.0 created [compares its replicas](../releases/older-sources.md#clusters-that-010-created) as it leaves 0.1.0 or 0.2.0, so start all its workers.
- `cluster restart` and `cluster up` refuse beside nodes of an earlier release, before they stop or start one.
- A failure during a node's warm-up is logged, and no longer ends the node.
- State that 0.1.0 or 0.2.0 may have spoiled is no longer served (Q41, V15, V17). Nor is a view of 0.1.0 once it fails to take back [a costly row](../releases/old-state.md#what-is-marked).
- A query string or pipeline no longer loses an update (F1), or commits its first half (Q14).
- `COPY` refuses files that it used to load as fewer rows (F8).
- A disk that another program has filled goes on committing, and `DROP` frees space on it (B35, most of H26). For that, a data folder has a new file, [`headroom`](../docs/troubleshooting.md#a-disk-is-filling-up), which can be somewhat larger than the users' tables.
- On a nearly full disk, deleting wide rows also works in a transaction, and under a view that reads only narrow columns. With an index, it may use a third of the free space (part of B28). A run of such deletes no longer fills the disk for good.
- A source uses all of a consumer quota (part of H2).
- Untyped literals and parameters in `IN` and `BETWEEN` get PostgreSQL's types.
- Changes that Debezium [sends again](../docs/change-capture.md#changes-that-are-sent-again) after a crash no longer turn rows back, if they have their position, in `source` or in a flattened event's fields or headers. A row whose change is in doubt gets `55000` until Debezium has caught up. If you flatten events with only `source.ts_ms` or only a position, add the other.
- A source that was created again under 0.1.0 with another format or key no longer refuses backfills, if you come straight from 0.1.0 or 0.2.0.
- A worker that is [only busy](../docs/internals/flow-control.md) is waited for, so a cluster that is short of processors no longer rolls back again and again.
- In a view, `WHERE` guards a `LATERAL` subquery that reads a source (part of Q28). Changing such a guard then [needs history](../docs/changing-views.md).
- After `ADD COLUMN`, a replacement keeps a ranked join in a `WITH` that is used twice, unless it reads the column (part of B23).
- V38: a shortage of memory no longer costs a view its totals.
- An upsert source notices a delete that expired by a value of `delete.retention.ms` which had been raised since.
- Sources take `delete.retention.ms = -1` for endless, pass the offsets with which Redpanda begins transactions, and notice a truncation that the broker does not report. They wait for tiered storage that is slow or cannot find a segment.
- A transaction can replace a view and write a row that fails in the old version. It got `57P03` in every try.
- Queries, sessions, writes, caches, fetches and messages share [one pool of memory](../docs/limits.md#sessions) on each node. Their limits used to add up to more than the heap.
