# Every change in 0.2.0

These needed no action. [The upgrade guide](../releases/upgrading-from-0.1.0.md) has the others.

## Sources

New:

- `envelope = 'debezium'` reads [Debezium's change events](../docs/change-capture.md#debezium), in JSON with or without schemas, and in Avro.
- Sources can have `jsonb`, `json` and array columns. See [nested data](../docs/functions.md#nested-data).
- `start_at` chooses where a Kafka source begins: at the earliest record, the latest, or a timestamp.
- `ALTER SOURCE … RESUME WITH (history = 'available')` goes on past lost events, and records them in `tidemark.source_gaps`.
- `timestamp_unit` reads numbers as timestamps. Without it, a number in a timestamp or date column is rejected, except a date
  such as `20270104`.
- JSON is read inside Kafka Connect's `schema` and `payload` wrapper, and after a schema registry's header. `2.0` and `1e3` are
  read as integers.
- An upsert record deletes its key if its value is `null`, or has Debezium's `"__deleted": "true"` while the source has no such column.
- `key_column` and primary keys read quoted, wrapped, Avro and binary keys by one rule.
- Avro: Debezium's and Kafka Connect's dates, times, durations, decimals and bits are read as their producer meant them, and so are
  Avro's `duration` and `big-decimal`. Years before 1 and after 9999 are read, and so are schemas with `references`.
- `tidemark.failures` and three metrics count rejected events, failing rows and skipped rows.

Fixed and improved:

- An upsert source stops with an error if compaction may have removed deletes that it has not read. It used to keep those keys.
- An upsert source that 0.1.0 created takes a binary `bytea` key as its own bytes. A row that was stored under a misread key is
  replaced or deleted by that key's next record.
- An event whose row lies inside another envelope is rejected, instead of giving a row of NULLs.
- `max_staleness`, `lag_events` and a source's state no longer trust a Kafka leader that is cut off from its cluster.
- A source is `unreachable`, with the reason, if one of its brokers is silent for 2 s, its login may not read the topic, or no
  worker can reach a broker. It holds no other source back.
- A worker that cannot reach Kafka hands its partitions to the others within seconds, and its node gives up leading the coordinators.
- Reading Kafka stays within one memory budget for each node. A record over 16 MiB is rejected. A batch may unpack to any size,
  except that snappy from producers other than Java's stops its source above a sixteenth of `--memory`.
- All lanes of a worker read all of its partitions, so one hot partition or an uneven backlog uses every core. A worker opens one
  connection to each broker for a source, and idle sources are not polled.
- Sources make progress over slow links. A compacted partition that has moved to another broker is no longer mistaken for a
  truncated one, and a record whose time is far ahead no longer holds its partition back.
- A plain `RESUME` of a stopped source fails with `55000` and the reason if the source would only stop again.
- `DROP SOURCE` deletes the source's rejected events. If there are very many, reads of `tidemark.rejected_events` fail with
  `57P03` until they are gone.

## Materialized views

New:

- `CREATE OR REPLACE` [keeps the state](../docs/changing-views.md#what-a-replacement-keeps) of every operator that it leaves unchanged, also
  in views that 0.1.0 stored. A new formula, select list, `HAVING`, ranking or join over the same aggregates needs no history in
  Kafka. Replacing a view with the same definition changes nothing.
- `tidemark.view_offsets` shows the offsets from which each view counts, and a replacement starts there.
- An error that an event causes names that event. The view can usually be switched to `on_error = 'skip'` without its history.
- Conditions on `now()` may use `OR`, `NOT`, `IN`, `<>`, `CASE`, `coalesce` and `AT TIME ZONE`.
- A view may have several rankings of the same rows, and may number the rows that its `LIMIT` keeps.
- A view that keeps failing, would fill the heap, or keeps taking over 2 s of an epoch is
  [suspended](../docs/views.md#views-that-are-suspended), and no longer stops all commits. The metric `tidemark_suspended` shows it,
  `tidemark.relations.suspended` has the reason, and `ALTER MATERIALIZED VIEW v RESUME` rebuilds it.

Fixed and improved:

- [Bursts of output](../docs/views.md#bursts), as from mass expiry, ties in a ranking or a hopping window with many steps,
  are spread over several epochs, and no longer stop commits or kill nodes. Above about 200,000 rows on one key, reads of that view
  fail with `57P03` until it has caught up. A backlog that lasts over a second makes the view's sources and writers wait.
- Events that a view makes far larger, as with `repeat('*', stars)`, are read more slowly instead of exhausting the heap.
- When a disk is nearly full, the sources of the view that is filling it wait, and the other sources go on.
- A count over a join can no longer wrap around. The view is suspended first.
- The first view over a source no longer returns empty after a slow connection or a broker election. `CREATE` waits until the
  source has been unreachable for 15 s.
- Views that get no events add nothing to the cost of an epoch, and creating a view does not compile the others again. With
  hundreds of views, `tidemark.storage` is refreshed less often, down to once a minute.
- Aggregates, hopping windows, `DISTINCT ON`, long rankings and `ORDER BY … LIMIT` over groups take less CPU time. `EXPLAIN` shows
  two more stages for the last of these.

The following gains need a new layout. To get them for a view or an index that 0.1.0 created, drop it and create it again.

- A query that fixes the first column of a view's key is a look-up, whatever the column's type, so `shard_by` is seldom needed.
- An index is stored in 16 shards, so a range or a page of it reads only those.
- Comparisons with an aggregate, joins within a time interval, joins with an aggregate, and aggregates over a join with a
  dimension are cheaper. So are `min` and `max` over rows that can be retracted.
- A ranking of an aggregate's groups, such as the top 3 sellers of each country, stores each group once instead of twice.

## SQL

- `jsonb` and `json` are new, with PostgreSQL's usual operators, functions and aggregates. So are `LATERAL`, `unnest`,
  `jsonb_array_elements`, `jsonb_each` and `jsonb_to_recordset`. Arrays have `@>`, `<@`, `&&`, `||` and more functions.
- [Time zones](../docs/time.md#time-zones) work as in PostgreSQL. A materialized view keeps the zone that it was created in.
- Dates and timestamps can be `infinity`, and numerics can be `NaN` or `Infinity`.
- Queries have window aggregates with frames, named windows, `lag`, `lead` and the other window functions, `percentile_cont`,
  `percentile_disc` and `mode`. `stddev`, `variance`, `corr` and related aggregates also work in materialized views.
- `INSERT … ON CONFLICT` and `TRUNCATE` are new. `WITH` may precede `INSERT`, and `UPDATE` takes `SET (a, b) = (x, y)`.
- `ALTER TABLE` and `ALTER SOURCE` take `ADD COLUMN`, every kind of relation takes `RENAME TO`, and columns may have a `DEFAULT`.
- `GRANT` and `REVOKE` give users the [right to read](../docs/security.md#rights) single relations.
- Rows can be compared, as in `(a, b) > (1, 2)` and `(a, b) IN (…)`.
- New [functions](../docs/functions.md) cover what Grafana, Metabase and Superset send. They include `to_timestamp` and `to_date` with a
  format, `format`, `string_to_array`, `width_bucket`, `has_table_privilege`, and `generate_series` of timestamps and numerics.
- All uses of one `WITH` query see the same rows.
- An explicit cast to `varchar(n)[]` cuts each element.
- On nodes under 4 GiB, the strings that one function of a query computes for 1,024 rows are limited to a 64th of `--memory`.

## Transactions and sessions

- `CREATE`, `ALTER` and `DROP` are [part of their transaction](../docs/clients.md#ddl-in-transactions), which takes effect as a whole
  or not at all. One transaction can create a table and fill it, as pandas' `to_sql` does.
- A transaction can [write up to 4 GiB](../docs/clients.md#large-writes) instead of 64 MiB. While a commit of over about 100,000 rows is
  applied, statements on its tables wait, and a transaction that began meanwhile gets `57P03` when it reads them.
- A long `UPDATE` or `DELETE` no longer stops commits, and a write to a table with many indexes no longer kills nodes.
- A write that fails after it has changed rows can no longer commit in part. A malformed Close message before Sync rolls back
  the write before it.
- Writes that grow a table fail with `53000` while a worker's disk is full.
- Administrators can list, cancel and end the sessions of all gateways with `pg_stat_activity`, `pg_cancel_backend` and
  `pg_terminate_backend`.
- One gateway's transactions may hold 256 different epochs. A further one gets `53000`.
- A connection's own startup parameter overrides the same setting in its `options`, as in PostgreSQL.
- `COPY TO` and `SUBSCRIBE` can use `current_user`.
- Errors no longer quote a statement, or a `brokers` option, that may hold a password or key.

## Queries and overload

- An overloaded gateway queues new statements, and gives `53000` only to one that has waited for a second. After `53000` or
  `57P03` it holds the session's next query back for 10 to 320 ms, so clients that retry at once cannot keep it overloaded.
- Short queries take less CPU time. Plain-text queries that differ only in their constants share a plan.
- More conditions [use a key](../docs/sql.md#keys-and-indexes): `IS NULL`, `= ANY` on a descending column, a range of a later column,
  a paging condition on two columns, and a range of up to 10,000 values of a view's only key column.
- Keys are read backwards too, so `ORDER BY x DESC LIMIT n` needs no descending index. Keys that share a long prefix are faster.
- Reads of small tables never wait behind scans, and a node's queries share small results while the tables do not change.
- A scan asks each worker once for all its shards, and is no longer slowed while ingest is behind.

## Running a cluster

- Epochs last 80 ms instead of 200 ms while the cluster keeps up, so results are fresher and epoch numbers rise faster.
- An idle cluster commits an epoch only every 5 s. An event, a write, a query or a scrape of the metrics brings the next one at once.
- A new cluster with at least 2 GiB for each node [warms up](../docs/operations.md#cpus) for up to 20 s before it serves.
  `--no-warm-up` skips that.
- Nodes no longer use Linux's idle class, so `ulimit -e 20`, `LimitNICE` and `CAP_SYS_NICE` are not needed.
- Restarting, adding, draining and rebalancing workers no longer rolls epochs back, and a failure moves only the failed worker's share.
- Workers' weights run from 10 to 100. One that joins or returns has its full share about 10 s after its replicas are in sync.
  Partitions are spread by how many events they bring, also after a failure. Replicas no longer move for lack of CPU time.
- Ingest counts as behind from a lag of 0.75 s, or 1.75 s in a cluster with groups. The lag is measured at the brokers.
- A node that can send but not receive is left out after 0.7 s, and a gateway in that state no longer holds up ingest. A hanging
  disk is left out after 1 s, without a rollback. No node is blamed while commits wait for a shard's second replica.
- After all nodes have stopped, the first workers to load their replicas wait up to 6 s for the last. A worker that is still loading
  after 5 minutes has its replicas rebuilt elsewhere.
- An epoch in which two readers report the same partition cannot commit.
- Commits no longer stop for good when a coordinator is a few log entries behind soon after a restart or a change of coordinators.
- Coordinators no longer run out of memory when many pinned epochs are read through a gateway that is waiting for a backfill.
- Each node keeps a file `reserve` of up to 128 MiB, so that commits and `DROP` can go on when the disk is full. Epochs shrink to
  what fits the fullest disk, and a worker that has no room for a new replica refuses it and stays in service.
- The write-ahead log may hold 20 s of writes instead of 15, so a small store under heavy load may take a little more disk.
- Replicas, checkpoints and new pins take less CPU time, and a usual row takes 8 bytes less memory.
- Nodes of two clusters with the same `--cluster-id`, such as a cluster and its restored copy, refuse each other. To move a node to
  another cluster, empty its data folder.
- Nodes whose Java runtimes have different time zone rules refuse each other. To move to newer rules, stop all nodes and start them
  on the new runtime.
- A node or a restore that meets a file of a later release stops, and names the file and its format.
- Data folders, backups and the logs of `cluster up` can be read by their owner only.
- `tidemark.decisions` and the metric `tidemark_decision` show what the leading coordinator has decided about load and failures.
- `tidemark.progress` shows `applying deltas`, `syncing deltas` or `waiting for the commit` in place of `storing deltas`.
- The console lists trouble at the top, marks stale figures, can cancel a statement, and has a logout. A transaction must begin and
  end within one run of its query box, and a run cannot end with `SET`.
- Idle connections to the HTTP port no longer keep `/health` out.
- `cluster up` and `cluster restart` say at once that `PGPASSWORD` is missing or wrong.
- `bin/tidemark --version`, `bin/tidemark test --quick` and a systemd unit are new.
- `bin/tidemark check --changes` also checks large writes, DDL in transactions, added columns and rights under faults.

## Benchmarks

- `bench marrowgate` retries refused queries and runs nodes without privilege, unless given `--no-retry` or `--privileged`. It
  reports when the tables became fresh, when refusals ended, and the machine.
- Its new options are `--dashboards`, `--hot-partition`, `--nested`, `--node-build`, `--pgjdbc` and `--untidy`.
- `bench queries` times the dashboards' queries against PostgreSQL, and `bench nexmark --fleet` times eleven everyday pipelines.
- `bench replace` times a backfill and a replacement over a history with one hot partition.
- `bench overload` has the scenarios `pause` and `restart`.
- `bench failover` takes `--fault KILL_ALL`, and no longer counts a paused gateway as a stall of the cluster. Its timeline has a new
  last column, `slow`.
