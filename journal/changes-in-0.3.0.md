# Every fix in 0.3.0

These needed no action. [The upgrade guide](../releases/upgrading-from-0.2.0.md) has the others.

**Clusters that stopped or could not start.**

- A cluster of 0.1.0 in which a user had been dropped starts again, also if 0.2.0 has already failed to start it.
- DDL no longer halts the coordinators or workers: a replacement under a left join, `DROP` and `CREATE` beside a replacement (now
  `55006`), a `DROP` of a cancelled build, or an index that does not compile. A cluster that was halted so starts with this
  release. If `tidemark.relations` then shows a suspended view, run `ALTER MATERIALIZED VIEW v RESUME`.
- Nodes restart with wide rows, with very many rows, and after hundreds of open transactions. A damaged length in a file is
  reported as damage, and a transfer that meets a damaged file no longer costs the sender its rows.
- A restore no longer comes up empty when one coordinator starts without the backup. Restored sources stay stopped if they were.
- Nodes of a cluster of 0.1.0 and of its restored copy no longer mix after the upgrade, and a stray one that has run under this
  release does not stop the other.
- Coordinators that missed a change of coordinators start. `--lost-coordinators` takes the current names, and a wrong name is
  logged instead of ending the node.
- Commits go on after workers fail during `set_coordinators`, when a group's relay cannot work, and when the leader is cut off
  from the workers. Two drains at once no longer hang, and a drained node is filled again only if commits need it.
- A table that takes much of the disk no longer keeps the log from being trimmed, and small nodes catch up after a pause.
- A replica that is large, far away or has a slow disk gets back in sync, also after a quiet time and on a disk over half full. The
  replicas of a worker that cannot receive, or that hears no other worker, are rebuilt elsewhere. A misplaced block no longer keeps
  a receiver out of service.
- A node that restarts within one epoch no longer pauses commits for a second.
- A worker that is far from the others hands its work and replicas to them. One that held commits back is relied on again within
  5 minutes, instead of 30.
- A node whose file `manifest` is missing keeps its other files as `*.lost`. It used to delete them.
- `DROP` works after a burst has overrun a disk. Updates, pins and `TRUNCATE` no longer fill a disk for good, and `DROP TABLE`
  frees space beside larger tables. Small updates no longer use up the reserve, and a `DELETE` of wide rows works on a full disk
  if their table has a primary key and neither an index nor a view.
- On a disk about half full, compaction beside heavy writes no longer takes a worker out of service.
- A checkpoint no longer holds every version of a value of megabytes at once, which could kill a node.
- The full disk of a drained worker no longer stops writes, pins and sources.
- `cluster up` works on a full disk, and notices the exit of a node that serves no SQL. A backup works while commits wait.
- Commits go on while two zones cannot reach each other.
- Coordinators' old disks are noticed even if they lack only one commit and every worker has restarted. For that, each worker notes
  each commit in a small file before it is served, so writes and freshness wait for two more fsyncs.
- `cluster restart` rolls out a new password, `/ready` fails on a worker that hears of no commits, and `tidemark.sessions` shows the
  epoch that a scan holds.

**Timeouts.**

- `statement_timeout` and cancels now end [costly rows](../docs/internals/flow-control.md), regular expressions and long planning, and other
  sessions are served meanwhile. So they are while a large replacement is planned. A page of a scan that takes 5 s gets `54000`.
- `pin_epoch()` no longer waits for as long as large writes overlap. New ones wait for it.

**Memory.** These no longer run a node out of memory:

- Wide rows at a checkpoint or in a backup, an `UPDATE` with long values, and long series of upserts with literals.
- Statements with very many terms or long values, sorts and look-ups of wide rows, very large `array_agg` and `string_to_array`,
  and chains of `WITH` queries.
- Long defaults of added columns, and select lists that repeat long values. A result row above a sixth of the heap gets `54000`.
- Pins and other commands that a gateway sends while one of its backfills runs.
- A paused peer, catching up under load, and `ORDER BY` a key with `LIMIT` over wide rows.
- Cached plans, events with long arrays, and sources that once read large events.
- Pins between DDL statements, DDL on a large catalog, and rows that fail with many different messages.
- Long names of prepared statements, array parameters, ended subscriptions' plans, and a console run of NULLs.
- Many prepared statements, suspended portals or subscriptions over wide tables, and many different texts of some kilobytes.
- `string_agg` and `array_agg` over a view with repeated rows, large `count(DISTINCT …)`, and groups of long computed values.
- Joins and unions of many scans over long values or wide rows, numerics of many digits, and `COPY` into a table with a long default.

**Writes.**

- A costly `UPDATE`, `DELETE` or upsert, an `INSERT` of taken keys over long rows, and hundreds of concurrent transactions with DDL
  no longer stop commits.
- Upserts over long rows and a `TRUNCATE` of repeated rows commit, and a long `UPDATE` waits for a large write.
- An upsert no longer conflicts with `ADD COLUMN`, a plain duplicate after an upsert gets `23505`, and an `INSERT` no longer fails
  with another relation's error.
- A large write pauses while its epochs are slow to commit, so that other views stay fresh.
- The transaction of a gateway that has died or restarted is given up. So is one with writes and a backfill whose gateway is
  paused or cut off for 20 s, with `57P03`.

**Queries and subscriptions.**

- A pinned epoch gives the same rows while its replica spills, on every gateway and after a failover. A transaction no longer loses
  its epoch when a pin is released or after a short cut. Pins lapse even if the leader changes often.
- `max_staleness` holds after a log has lost its tail, after a clock is put back, and for a subscription whose view is replaced.
  With three or more nodes, one wrong clock no longer moves `now()` ahead for good.
- Correlated subqueries and `WITH` queries that are used twice no longer miss rows over ties or collected values.
  `GROUP BY unnest(…)` no longer repeats groups, and `DISTINCT ON` keeps all of a row's unnested elements.
- Subscriptions on relations larger than memory catch up and resume, and large ones outlast `ADD COLUMN` and changes of indexes.
- A subscription's `PIN EVERY` no longer waits for as long as large writes overlap.
- Waits and subscriptions work on a gateway that cannot reach the leader. Clients that are fetching rows are not ended as idle.
- Rows of a large write that is rolled back no longer show in `tidemark.skipped_rows`. `tidemark.builds` lists a view until it can
  be read.
- While ingest is behind, queries keep to their share of the CPUs. A spike delays the tables far less, and fewer of its queries are answered.

**SQL.**

- `LIMIT`, `DISTINCT ON`, windows and collections keep [the order](../docs/sql.md#the-order-of-rows) of a sorted subquery, an array or
  `VALUES`. `NOT IN` and `ALL` see one set of rows under a `LIMIT` with ties.
- A subquery or `LATERAL` item no longer fails for rows that `WHERE`, `CASE` or `OR` keeps from it, except in some views
  whose subquery reads a source. To get this for an existing view, drop it and create it again.
- `EXPLAIN` works for a view that has kept state, and a view of 0.1.0 with a column `within` can be read.
- Chains of up to 100 `WITH` queries and series of over 2 billion integers work. A simple query is no longer answered while the
  messages after an error are being skipped.
- `FILTER` guards its aggregate's argument. A stored view goes on failing for such rows until it is replaced.
- `sum` and `avg` of `DISTINCT` intervals keep months, and JSON aggregates with `DISTINCT` go by all their arguments.
- `IN` compares columns as `=` does, formats know `B.C.` and `A.D.`, `regexp_replace` keeps emoji whole, `#-` takes an empty array,
  and `jsonb_to_record` reads a JSON null in an array as NULL.
- `ORDER BY t.from, 3` sorts by the position, and a grouped `bigint` constant no longer gives `XX000`.
- `release_epoch`, `set_config` and the like are not called where `AND`, `OR` or `coalesce` does not reach them.
- Writes, `COPY TO` and `SUBSCRIBE` can use `current_user`, `current_setting`, `version` and `pg_backend_pid`. A function of the session that
  would be called for each row gives `0A000` instead of `42883`.
- `to_regclass` and `to_regtype` find all valid names, and the bounds of `indkey` are right.

**Materialized views.**

- A [suspended view](../docs/views.md#views-that-are-suspended) keeps its state and stores its input, so `RESUME` needs no history. Views that an
  earlier release suspended are built again whole. Two suspended views under a third can be resumed in turn. A replacement that mends one of two
  joined aggregates keeps the other.
- A view that needs too much memory or time is [slowed](../docs/internals/flow-control.md#costly-views) instead of suspended. Bursts of wide rows, also deletes of
  wide upserts, are spread over epochs.
- A top N also keeps its state when it is suspended, and deleting the rows that broke it or a join is enough for `RESUME`, even in the middle of
  a burst. A replacement keeps a ranking of an aggregate's groups if it feeds other operators.
- An event of which a view's formulas make too much for the heap [fails as a row](../docs/views.md#views-that-are-suspended), and the view keeps its totals.
- A `UNION ALL` of joins with over 2⁶³ rows suspends its view, or fails its query with `22003`. Counts, sums, ranks and a row's copies used to wrap around.
- A `sum` of intervals whose days or months pass 2⁶³ fails with `22008`. It could wrap around too.
- Bursts and wide events [give way while epochs are slow](../docs/internals/flow-control.md#costly-views), so other views wait less. `min` and `max` over wide values
  and `row_number()` over copies of a wide row no longer suspend their view.
- A view no longer fails for a row that its query never reaches, or for another view's formula that it does not read, and an index
  no longer makes such a read fail. `sum(n * price)` over a join gives `NaN` where its query does. A skipped right row of two
  joined aggregates leaves the left row. To get these fixes for an existing view or index, drop it and create it again.
- Kept operators no longer fail on rows or columns that the new query excludes. Reordering columns no longer suspends a dependent,
  and a top N that kept its state on over 512 shards has its rows again.
- More replacements [need no history](../docs/changing-views.md#what-a-replacement-keeps): reordered aggregates after skipped events, a
  comparison on a `numeric` key, and switching `on_error = 'skip'` on for a long hopping window.
- A view may use a `WITH` query twice that has a `LIMIT` over a subquery with `OFFSET 0`. It got `0A000`.
- A view on a paused source whose unread events are gone fails instead of waiting for ever.
- `tidemark.failures` no longer counts rows that are gone.
- A replacement fails with `55000` if it moves to a source that has rejected events which the view has counted, or to an upsert
  source that does not know values which the view has. Among over 64 scattered rejections, it also fails
  [unless checksums rule that out](../docs/changing-views.md#replacing-a-view). `history = 'discard'` gets past it.
- A move to another upsert source fails with `55000` if it [may lose rows or bring deleted ones back](../docs/changing-views.md#moving-to-another-source).
- A transaction that creates many first views of a quiet source no longer waits for ever.
- `tidemark.skipped_rows` has an example of the earlier pairs of a join that a replacement keeps. Most rankings in a `WITH` query that is
  used twice are kept after `ADD COLUMN`.

**Sources.**

- A source stops, or a backfill fails, when Kafka has lost a log's tail below a `start_at` or exactly at the source's offset.
- A transaction's events are read only once its marker says that it committed. A transactional backlog is fetched about twice for that.
- A stored record time that is over a year ahead gives way to the key's next record of the present. While the source is caught up,
  so does one that is 30 s ahead.
- One node's wrong clock no longer lets an upsert source pass deletes that compaction removed during an outage.
- A first read notices compaction that overtakes it, and passes older gaps however long it takes. It fetches a partition with gaps twice.
- Debezium's placeholder gets the right value for a key that has come back to a partition.
- `wait_for_offset` notices a topic that has just been created again. It now takes about 0.3 s even for an event that has been
  read, and 3 s while the brokers are down.
- A replacement through a newer view is refused if that view's source has met compaction, also after the policy has changed.
- Tiny Avro events with long arrays, and very many partitions in sources that are not read, no longer fill a node's heap.
- Sources no longer stall under a consumer quota, with many backlogs at once, on Avro records of over 2 MiB, after a lost unread
  tail, behind a fenced broker, or when brokers swap addresses.
- Flattened deletes without a key, decimal columns named `before` or `after`, Avro schemas with `{"type": "Name"}`, and topics with
  over 1,000 schemas are read.
- Rejected events are always counted and recorded. A dropped source's go with it, even if another source has taken its name.
- One source's flood of rejected events no longer deletes all of another's.
- A leading coordinator without a worker hands the lead on if it cannot reach a source whose events the workers read,
  so `max_staleness` passes again.

**Rights.**

- A user whose name was cut to 63 bytes can log in with the full name. A password of only invisible characters gets `22023` instead of `XX000`.
- A dropped user's session gets nothing of a later user of that name.
- The open transaction of a demoted or dropped administrator fails at `COMMIT`.
- Whether a query over a granted view fails, and its error's text, no longer tell of the rows that the view hides.
- Subscriptions and plain views no longer show epochs in which the user had no grant. Under a pin, rights follow a view through
  replacements and renames. `pg_has_role` reports `pg_read_all_data`.
- The console's undo no longer brings back a password or SQL after a logout, and a failed login does not complete later.
- Connections that have not logged in give way to sessions, and wrong passwords are slowed.
- The console lists suspended and failing views, says if a failed run had committed, and sees a `BEGIN` behind a nested comment.
