# Journal

The journal says why Tidemark is built as it is. Each page covers one design decision. It opens with the problem and today's choice, and
then gives the options with their numbers, what failed, and the wrong guesses. [The manual](../README.md) describes the product itself.

The [bugs](bugs/README.md) have a short page each, and reports of runs are in [runs/](runs). These fifteen decisions shape the rest:

1. [Starting points](starting-points.md)
2. [Committing an epoch](commit-and-recovery.md)
3. [Keeping epochs rising](rising-epochs.md)
4. [The restart rule](restart-rule.md)
5. [The shard store](shard-store.md)
6. [An aggregate's state as its table](state-as-the-table.md)
7. [Combining before the exchange](combining-before-the-exchange.md)
8. [Stored graphs](stored-graphs.md)
9. [Keeping state through a replacement](keeping-state.md)
10. [Views that fall behind alone](falling-behind.md)
11. [One scheduler](scheduler.md)
12. [Watermarks](watermarks.md)
13. [Sources meet by arrival](sources-meet-by-arrival.md)
14. [Continuous backup](continuous-backup.md)
15. [The fault checker](fault-checker.md)

## Reading a page

- Only the paragraph that begins **Today** is kept current. The rest records what was known when the decision was made, and links to
  any later page that changed it.
- Figures belong to the commit and the machine named beside them, so compare them only within a table. [Performance](../docs/performance.md)
  has the current ones. A machine's *load* is its load average, and most machines here were virtual ones with 32 AMD EPYC cores.
- Release 0.1.0 is commit d2c1bdf, 0.2.0 is 14958fd2, 0.3.0 is e16c34f8, 0.4.0 is 5b9c50d9, 0.5.0 is cb1196576, and 0.6.0 is f71901b58. Every change in [0.2.0](changes-in-0.2.0.md), [0.3.0](changes-in-0.3.0.md) and [0.4.0](changes-in-0.4.0.md) is listed.
- The [glossary](../docs/glossary.md) explains the terms, and [Marrowgate](../examples/marrowgate/README.md) the workloads: the main job,
  the full and the standard load, the audit and the back office.
- On the pages about the store and the operators, *the leader* is a shard's leader and *a follower* is one of its two other replicas. A
  view's *build* is its backfill, and a *parcel* is one message of the exchange.

## Epochs and commits

| Page | What was decided |
| --- | --- |
| [Starting points](starting-points.md) | Barriers cut the stream into epochs, queries read those epochs, and state lives in warm replicas rather than an object store. |
| [Committing an epoch](commit-and-recovery.md) | One Raft record commits an epoch once its replicas are on disk, and a failure starts a new generation from the last commit. |
| [Keeping epochs rising](rising-epochs.md) | A gateway confirms its epoch with a majority of the coordinators for each batch of queries, and trusts no clock. |
| [How long an epoch is](epoch-length.md) | Why 80 ms, and the loop that once made it longer. |
| [What an idle epoch costs](idle-epochs.md) | An epoch costs only what changed, and a quiet cluster rests. |
| [The state of a relation](relation-states.md) | Each epoch counts typed states, and no behaviour goes by a message's text. |
| [Views that fall behind alone](falling-behind.md) | A view that would hold others back has its input stored, and takes it in the time that they leave. |
| [Critical sources go first](critical-sources.md) | Each lane keeps room for what the sources of critical views lately needed. |
| [How much time views get to catch up](catching-up.md) | The loop that once shared the time which events leave. |
| [Opening hundreds of sources](opening-sources.md) | Topics share threads and requests, and a busy voter causes no election. |
| [Hundreds of views](many-views.md) | Views share their replays and filters, and each of many slices of a source lies in one band of shards. |
| [One scheduler](scheduler.md) | An epoch has one deadline and each view one account, and work gives way by its priority. |
| [Steering by prices](steering-by-prices.md) | One function turns measured prices into an epoch's size, length and shares. |
| [Bounding epochs in a backlog](backlogs.md) | Each epoch has a budget of events, and sources once advanced together by record time. |
| [Sources meet by arrival](sources-meet-by-arrival.md) | A view over several sources is served only at offsets that the leader saw together. |
| [Pacing a backlog by cuts](pacing-by-cuts.md) | Epochs in a backlog end exactly on those offsets. |
| [Statements that join sources](statements-in-step.md) | Each commit says how far each source has arrived, and a statement compares those that it reads. |
| [A failure that repeats always removes something](failures-that-repeat.md) | Each failed generation shrinks the work, until only the culprit is set aside. |

## Coordinators and the network

| Page | What was decided |
| --- | --- |
| [The Raft library](raft-library.md) | The commit log runs on MicroRaft and not on Ratis. |
| [The restart rule](restart-rule.md) | A coordinator never trusts its own disk at a start, and catches up before it votes. |
| [Changing the coordinators](changing-coordinators.md) | An entry ends the log's era, and the new coordinators start a Raft group of their own. |
| [The log holds changes of the catalog](logged-changes.md) | The leader runs DDL on a second state that has its records under way, and logs the result. |
| [A typed catalog](typed-catalog.md) | Names, owners, sinks and statuses are types, and switches over kinds are exhaustive. |
| [Splitting the largest packages](splitting-packages.md) | Five packages are split by their jobs, and a test refuses large packages and cycles. |
| [A schema for stored records](stored-schema.md) | The coordinators' records stay CBOR, and a checked-in schema fixes their names. |
| [Who writes to a socket](network.md) | A sender writes a small message itself, without waking the network's thread. |

## Failures, placement and scale

| Page | What was decided |
| --- | --- |
| [Recovery times](recovery-times.md) | A restarted worker warms up on real events and takes its share in steps, because its return did more harm than its loss. |
| [Losing a machine under load](losing-a-machine.md) | A recovery deals partitions by their cost, and workers warm up while they load their replicas. |
| [Failures at peak](failures-at-peak.md) | Stand-ins for a failed worker's replicas make a second fault as cheap as the first, and lost rows are sent again. |
| [Placing replicas](placement.md) | Runs of shards share their three workers, and go to the emptiest ones. |
| [Serving nodes](serving-nodes.md) | A serving node is in no placement. It asks followers for their deltas, and keeps the epochs that it holds by itself. |
| [Moving work without a pause](moving-work.md) | Leads and partitions move at a barrier, under one rule. |
| [Moving work off a slow worker](balancing.md) | Release 0.1.0 had four rules for that, which the one rule has replaced. |
| [From 4 workers to 1,000](scaling.md) | From 96 workers on, rows and barriers travel through groups. |
| [Many nodes on few cores](many-nodes-on-few-cores.md) | Long time slices and fewer polls take 200 nodes from 20 to 16 cores, not to 8. What would break at 1,000 workers. |
| [A thousand workers](a-thousand-workers.md) | On 100 machines they first took a third of the events. With bounded peers and a window that grows they take all, but trail by 1 to 4 s. |
| [Backlogs and false failures](backlogs-and-false-failures.md) | A second round through more relays bounds a worker's peers, and five causes of needless rollbacks are gone. Not yet run on 1,000. |
| [Stages, hops and wake-ups](stages-and-wake-ups.md) | A stage involves only its senders and receivers, and is skipped when empty. The goals for CPU time were missed. |
| [Leaving out a machine that half works](leaving-out.md) | Standstills, late fsyncs and late pings are judged against the median. Work never counts. |
| [Coming back quickly](coming-back.md) | Where the seconds of a restart go. A node makes its own cache of classes. |
| [Where the seconds after a fault go](after-a-fault.md) | A slow lane gets time to read. A silent gateway's epochs wait in the undo log. A recovery waits for a slow disk fewer times. |
| [A lasting trace of epochs](tracing-epochs.md) | Workers report when they ended each step, and a table shows the median and the last. |
| [Rankings without lockstep](rankings-without-lockstep.md) | The shared threshold changes only in some epochs, and each shard seals after its own last stage. |
| [Shorter routes](shorter-routes.md) | Only readers end stage 0, and epochs of larger clusters are longer. |
| [What a small node spends](sixteen-small-nodes.md) | A generated codec and paced fetches. Remote reads and compiler options gained nothing. |
| [Sixteen nodes of one core](runs/sixteen-nodes.md) | Where their extra cores go, and the questions that are left for many machines. |
| [Many machines](runs/many-machines.md) | 64 and 1,000 workers, and ten times the load. All targets but one are missed. |
| [Uneven workers](uneven-workers.md) | Loaded links name nobody, the bound for a hot shard rises slowly, and why slow readers still set the pace. |
| [Starved machines](starved-machines.md) | Among many, a machine that is short of CPU time leads nothing and keeps its copies. |
| [Repair never waits for a commit](rescue.md) | A worker that is stuck counts as down while nothing commits. |

## Storage

| Page | What was decided |
| --- | --- |
| [The shard store](shard-store.md) | Every replica has indexed rows that change in place, and an undo log for recent epochs. |
| [The write path](write-path.md) | Stored rows got smaller, and did not get a fixed word for each number. |
| [Adding to groups in place](packed-groups.md) | Busy aggregates keep bit fields that are changed where they lie. Each row tells its own form and widths. |
| [Shorter loops](shorter-loops.md) | Records are found once, and the loops for JSON and rows keep their values in registers. Work for each shard is now the largest item. |
| [Huge pages for the heap](huge-pages.md) | ZGC's heap gets huge pages, and scans read packed fields directly. The work for each shard has no large part, and the aims for CPU time stay missed. |
| [A heap that follows the load](heap-limit.md) | ZGC's soft limit is what is in use and some seconds of garbage. |
| [A longer log](a-longer-log.md) | Checkpoints come a third as often, for more disk. What else was tried on the main job's CPU time. |
| [Bytes written, and lag with idle lanes](bytes-and-idle-lanes.md) | Rows that soon expire cause no rewrites, and the pacing by cuts ends. |
| [Eviction](eviction.md) | A replica that does not fit keeps its latest rows in memory, over a stack of segments. |
| [Long pins](archives.md) | A pin waits in the undo log, and then becomes a file. |
| [Headroom](headroom.md) | A file holds the room for one round of checkpoints, so that a full disk can still free space. |
| [Who compacts](who-compacts.md) | Each replica compacts for itself, because sharing segments saved little and cost much traffic. |
| [Reading fsync and rename](fsync.md) | A file counts only once its folder is synced, and a failed fsync is never repeated. |
| [Backup and restore](backup.md) | A client pages through a pinned epoch, and a restore writes those pages straight into segments. |
| [The peak day](runs/peak-day.md) | It does not fit on 22 cores, and its benchmark reports whatever the engine does. |
| [Continuous backup](continuous-backup.md) | Workers upload exports of their shards, and manifests that are only ever created hold all progress. |

## Operators of views

| Page | What was decided |
| --- | --- |
| [An aggregate's state as the table](state-as-the-table.md) | A view stores only its aggregate's state, and computes its columns when it is read. |
| [Combining before the exchange](combining-before-the-exchange.md) | Lanes add up rows in a small table, or send them in packed blocks where that saves little. |
| [Aggregates under retraction](aggregates-under-retraction.md) | Each group keeps enough to take any row back exactly, with its error. |
| [Window functions in views](windows-in-views.md) | A partition is a tree with summaries, and a change marks as stale only the rows that it affects. |
| [Top-N over hot rows](top-n.md) | Shards pass on only the changes before a shared threshold. |
| [Avoiding ordered tables](ordered-tables.md) | Joins, rankings and expiry pack many rows into one hashed value. |
| [Storing fewer keys and bytes](fewer-stored-bytes.md) | Over input that only grows, operators keep only the rows that can still matter. |
| [Joins and extremes that store less](cheaper-joins.md) | A join reads an aggregate's own table, and `min` and `max` use a hash trie. |
| [Ranking in place, and panes](ranking-in-place.md) | A ranking reads groups from its aggregate, and a hopping window copies sums rather than events. |
| [Indexes](indexes.md) | An index is a hidden view. |
| [Indexes as sorted runs](sorted-runs.md) | An epoch's changes are sorted into pages, which merge a bounded part at a time. |
| [Splicing an index's pages](splicing-pages.md) | Only what changes in a page is logged. |
| [Windows whose log is their state](logged-windows.md) | Replicas store chunks of the input, and only the leader has an index. |
| [Indexes before moves](indexes-before-moves.md) | A planned move waits until the next leaders have built their windows' indexes. |
| [Maxima that cannot fall](lasting-extremes.md) | The planner infers them, and they keep no set of values. |
| [Shipping the rows of sketches](shipping-sketches.md) | A lane's partial sketch is larger than its rows. |

## Changing a view

| Page | What was decided |
| --- | --- |
| [Reprocessing](reprocessing.md) | A new version backfills inside the live epochs, and is published by one commit. |
| [Replacing a view without its history](keeping-state.md) | A new version takes over the tables of every operator that it leaves unchanged. |
| [History that Kafka no longer has](history-that-is-gone.md) | A replacement that would count fewer events fails, unless its statement says to discard them. |
| [The catalog stores each view's graph](stored-graphs.md) | A view is compiled once, so the compiler is free to change. |
| [Old state is judged once](judging-old-state.md) | The upgrade marks what earlier releases can have spoiled. |
| [Marking by definition](marking-by-definition.md) | No detector looks at data, and one statement accepts all marks. |
| [When a view may move to another source](moves-between-sources.md) | Only if that has read all of the same log, with no hole and no further rejection. |
| [Comparing an upsert source's keys with its topic](comparing-keys.md) | It finds deletes that the topic's settings would have excused, but proves no gap harmless. |
| [Which gaps stop a source](gaps.md) | Every offset that was not read does, unless it is known to have held nothing that a view needs. |
| [The archive](archive.md) | A second reader follows the committed offsets, and a replay reads its files before Kafka. |
| [The archive's files](archive-files.md) | Parquet without Hadoop, and what it costs. |
| [Following a mirror](following-a-mirror.md) | A source goes on at the same offsets once the last records that it counted compare equal. |
| [Whose records a replay reads](whose-records.md) | A replay must not take another history's records from the archive. |
| [Parquet files as a source](parquet-files.md) | The catalog lists the files in order, which makes a folder a log. |

## SQL and writes

| Page | What was decided |
| --- | --- |
| [The SQL front end](sql-frontend.md) | The binder and the optimiser are our own, and not Calcite's. |
| [Exact numerics](numerics.md) | A numeric is a long with a scale, and a `BigDecimal` only where that overflows. |
| [Infinite times and `NaN`](non-finite-values.md) | Such values have stand-ins that sort correctly and cost ordinary values nothing. |
| [Time zones](time-zones.md) | The binder writes the session's zone into the plan. |
| [Watermarks](watermarks.md) | An event is judged by its own partition, and one analysis says when rows close and state can go. |
| [What a window costs](window-costs.md) | Visits share lists, the tree works a leaf at a time, and stored events come back nearly in order. |
| [As-of joins](as-of-joins.md) | An as-of join is a window over both sides, in which the right rows are marked. |
| [Approximate aggregates](approximate-aggregates.md) | Both sketches depend only on the rows, also under retraction. |
| [Padded text](padded-text.md) | A `char(n)` is held without its spaces, and padded on output. |
| [Times of day](times-of-day.md) | A `time` is a count since midnight, and a source never guesses its unit. |
| [Timestamps with a precision](timestamp-precision.md) | A value is rounded where it gets the type, and compared without it. |
| [Windows, percentiles and variances](windows-in-queries.md) | One sorting operator on the gateway computes windows and percentiles, and variances are exact sums. |
| [PostgreSQL's system catalog](catalog-tables.md) | The catalog is ordinary tables, which the ordinary planner reads. |
| [The speed of writes](speed-of-writes.md) | An epoch that a write waits for closes at once. Loads and indexes are still bound by storing three copies row by row. |
| [Users' writes](user-writes.md) | A lone statement runs on the latest rows, and a transaction is checked at its commit. |
| [Upserts](upserts.md) | `ON CONFLICT` runs at the commit whenever its client cannot tell the difference. |
| [Large writes](staging-large-writes.md) | Rows are staged, and then applied over several epochs under a table lock. |
| [DDL together with writes](atomic-ddl.md) | New relations stay hidden until the commit record of their transaction's writes publishes them. |
| [Transactions without `BEGIN`](implicit-transactions.md) | A query string or a pipeline is one transaction, and commits early only if nothing but queries remains. |
| [Cursors and `RETURNING`](cursors-and-returning.md) | How they, `CREATE TABLE AS` and comments fit sessions and epochs. |
| [One judge of a transaction's rights](one-judge-of-a-transaction.md) | Rights go by the newest catalog, with the transaction's steps run again on it. |

## Input

| Page | What was decided |
| --- | --- |
| [Reading Kafka](kafka-reading.md) | Tidemark sends its own fetches, which name the topic's id and the leader epoch. |
| [One reader for all lanes](sharing-readers.md) | A worker has one reader for each source, within one memory budget, and any lane decodes any partition. |
| [Decoding JSON](json-decoding.md) | A learned order of fields reads many events at once, with a scanner and Jackson behind it. |
| [Nested events](nested-events.md) | Constant paths into a document are decoded like flat fields. |
| [Wrapped events, and keys](wrapped-events.md) | An envelope is opened or rejected, and never read as a row of NULLs. |
| [Values that an event does not settle](ambiguous-values.md) | A value with two readings is never guessed at. Older sources keep their keys. |
| [Avro](avro.md) | Avro is turned into JSON, so that both formats have one set of rules. |
| [Protobuf](protobuf.md) | Schemas are parsed from their text. Flat messages are read one field at a time, and all else by way of JSON. |
| [Stopping at errors](stopping-at-errors.md) | A second decoder tries each event before its partition moves on. |
| [Which record of a key wins](upsert-order.md) | Where record times order a key's records, the partition with the greatest owns it. |
| [Ending the wrong answers](ending-the-wrong-answers.md) | What became of each of 28 known ways to answer wrongly, and which test shows it. |
| [Values with two readings](values-with-two-readings.md) | They stop the source, and the error names the option. |
| [One partition for each key](one-partition-for-each-key.md) | A key in a second partition stops the source, unless an option says that times order it. |
| [Following no field across messages](renames-across-messages.md) | Only `aliases` links the fields of two Protobuf messages. |
| [Stopping where a log has two readings](stops-at-gaps.md) | Missing offsets, unwatched truncations and foreign records stop, and are not searched. |
| [Each connector owns its progress](connectors-own-their-progress.md) | The planner keeps positions, and a sealed state has what only Kafka knows. |
| [Grouping sets, percentiles and arrays](sorted-aggregates.md) | Copies of rows for the sets, and a slice of each group's sorted values for the others. |
| [Functions in SQL](sql-functions.md) | They are written out like plain views, and replacing one replaces its callers. |
| [Widening a source's column](widening-columns.md) | All dependents are replaced, and keep the state that differs only in widths. |
| [Adding a column to an upsert source](added-columns-of-upserts.md) | A row has the default only if its record had no such field. |
| [Changes that Debezium sends again](repeated-changes.md) | A change is passed over only if its key remembers having had it. |
| [A backfill across a changed unit or encoding](changed-reading-options.md) | It is refused, until the user declares the change a correction. |
| [Untidy CSV and JSON](untidy-input.md) | An untidy file gives the clean result or a clear error, and nothing is guessed. |
| [PostgreSQL as a source](postgres-as-a-source.md) | One slot feeds all tables, and readers get the rows from before a transaction that is half applied. |
| [One state for a source](source-states.md) | One function says whether a source goes on by itself. |
| [One rule for names that views read](names-that-views-read.md) | A source stops when a schema lacks a name that its views read and another version has. |
| [Rows that a snapshot lacks](rows-that-a-snapshot-lacks.md) | They are unknown once Debezium's later snapshot has ended. |
| [Skipping is logged](skipping-is-logged.md) | No reader chooses to leave a file out. |
| [Telling a compaction from new rows](compacted-files.md) | A file that has just the rows of others is refused. |

## Serving queries

| Page | What was decided |
| --- | --- |
| [How a gateway runs sessions](gateway-sessions.md) | A connection is a state machine on one event loop. |
| [How queries reach their rows](query-paths.md) | One kind of operator tree looks rows up by key, or sends a plan to the shards. |
| [Queries beyond memory](large-queries.md) | Large operators spool their rows, and work on parts of them side by side. |
| [The key that a view is stored by](view-keys.md) | Keys are followed through `coalesce`, casts, joins and unions, and the rows are exchanged by them. |
| [The cost of a point query](short-path.md) | Short queries bypass the general protocol code, and run in batches. |
| [What a dashboard's read costs](small-reads.md) | Rows that are read together lie in a few shards, and queries share small results. |
| [Constants as parameters](lifting-constants.md) | A constant in plain text becomes a parameter if it is compared with or has varied. |
| [The slowest queries and events](tail-latency.md) | Heavy threads have a lower priority, and each gateway loop has CPUs of its own. |
| [Subscriptions](subscriptions.md) | The gateway computes changes as the difference between two committed epochs. |
| [Thousands of subscribers with a query each](many-own-subscriptions.md) | They share a plan also under `COPY`, and their look-ups take turns with new feeds. |
| [Sinks](sinks.md) | Changes commit into outboxes, and each slice sends them in one Kafka transaction with its position. |

## Overload and limits

| Page | What was decided |
| --- | --- |
| [Refusing queries](admission.md) | Why refusing a share of all queries collapsed. |
| [Shedding a spike](shedding-spikes.md) | Only what exceeds twice the usual rate is refused early. |
| [Who is refused in a spike](fair-shedding.md) | What each session usually asks goes first. |
| [Point queries across nodes](remote-point-reads.md) | A round asks few workers, and small rounds wait longer. |
| [Reads avoid a slow replica](slow-replicas.md) | A second replica is asked after a few times the usual latency, and a slow gateway is not ready. |
| [Reading ahead](reading-ahead.md) | A short query is read while its epoch is confirmed. |
| [Containing one input](containing-failures.md) | A row, a write, a view and a session each have a limit, and a view that keeps failing is suspended. |
| [Bursts of output](bounding-bursts.md) | An operator with far more work than input does a bounded part in each epoch. |
| [Sizing work before it is read](sizing-by-worst-case.md) | A batch is sized for the most that the views could make of it. |
| [Views in a small heap](views-in-a-small-heap.md) | Operators hold only scratch memory, and are dropped when it runs short. |
| [Staying within `--memory`](memory-budget.md) | The JVM has a reserve, and the store's budget bounds each epoch's input. |
| [Distinct values in memory](distinct-values-in-memory.md) | How many fit in a query before it spills, and why a test asks for fewer than it did. |
| [One pool of memory](memory-pool.md) | A node's heap is a tree of pools with floors and limits, which the platform hands down. |
| [A deaf gateway, many pins and a full disk](holding-the-cluster-back.md) | Each has a bound, so that commits go on. |
| [One copy of a large catalog](shared-catalogs.md) | Messages share its bytes, and a node's roles its parts. |
| [What bounds a sink's backlog](sink-backlogs.md) | A keyed sink folds its backlog, and none that sends is given up. |

## Running a cluster

| Page | What was decided |
| --- | --- |
| [Credentials, users and TLS](security.md) | All nodes share one certificate, and users live in the catalog. |
| [Rights to read](rights-to-read.md) | A new user reads nothing, and every run of a plan is checked against the newest grants. |
| [Teams](teams.md) | One authorizer follows PostgreSQL's rights, and a plan's key has the search path. |
| [pg_dump, dbt and migration tools](tools-of-teams.md) | The catalog gives what it truly has, and no query is recognised by its text. |
| [Advisory locks](advisory-locks.md) | Gateways lease them from the coordinators. |
| [Exports and dumps](whole-copies.md) | Names show whether an export is whole, and a shown text brings its time zone along. |
| [The audit log](audit-log.md) | It lives in the coordinators' state, and is bounded. |
| [One command for a node](one-command-for-a-node.md) | A coordinator with an empty folder asks the others before it founds a cluster. |
| [Costs and incidents](costs-and-incidents.md) | Workers' totals come with their reports on storage, and the leader logs incidents. |
| [The console](console.md) | Each run of the query box stands by itself, and Netty serves the port. |
| [The launcher](launcher.md) | Each version of the sources is built in its own copy, and a node's size picks its JVM options. |
| [Warming up](warm-up.md) | A new cluster's nodes compile their code on a scratch cluster before they serve. |
| [The first epoch on busy CPUs](first-epoch-on-busy-cpus.md) | Loops inherit no low priority, and a decoder's classes load before the first event. |
| [Prior versions in backups](prior-versions-in-backups.md) | A backup keeps the rows that a half-applied source serves. |

## Checking

| Page | What was decided |
| --- | --- |
| Testers' reports on [cuts](runs/tested-cuts.md), [values](runs/tested-values.md), [stops](runs/tested-stops.md), [upgrades](runs/tested-upgrade.md), [the typed catalog](runs/tested-typed-catalog.md), [logged windows](runs/tested-logged-windows.md), [sorted runs](runs/tested-runs.md), [steering](runs/tested-steering.md), [leaving out](runs/tested-leaving-out.md), [rankings](runs/tested-scale.md), [history](runs/tested-history.md), [teams](runs/tested-teams.md), [their tools](runs/tested-teams-tools.md), [PostgreSQL](runs/tested-postgres.md), [files](runs/tested-files.md), [files that change](runs/tested-changing-files.md), [indexes before moves](runs/tested-indexes-before-moves.md), [views beside large writes](runs/tested-prior-views.md), [pins that wait](runs/tested-waiting-pins.md), [locks and failing formulas](runs/tested-operations.md) and [the changes for speed and scale](runs/tested-speed-and-scale.md) | What was tried after release 0.5.0, what broke, and what was not tried. |
| [The parts that were tested for 0.5.0](runs/tested-parts.md) | Which parts had a tester after release 0.4.0, and what each found. |
| [The manual, as a newcomer](runs/tested-manual.md) | The first steps, restores and an upgrade from 0.5.0 gave right answers. The upgrade lacked a step. |
| [Tests that failed by chance](runs/tests-that-failed-by-chance.md) | One was a needless stop of a source. What makes the tests cheaper, and what does not. |
| [The strictness of changed tests](runs/strictness-of-changed-tests.md) | Which tests and sentences of the manual had become weaker, and were restored. |
| [The fault checker](fault-checker.md) | A black-box checker records what clients see under faults, and holds that against each promise. |
| [The checker of order and gray failures](runs/checker-of-order-and-gray-failures.md) | It has windows, indexes, leaderboards, archives and machines that half work. |
| [Model checking](model-checking.md) | Spin searches several small models, each also with its guards turned off. |
| [SQL oracles](sql-oracles.md) | Random views and sqllogictest run on real nodes beside PostgreSQL. |
| [Where the manual promised less](weaker-promises.md) | Each of eleven caveats of release 0.2.0 is gone, cannot go, or is a known issue, but for one missed goal of speed. |
| [The promises of 0.6.0](runs/promises-of-0.6.0.md) | A check under faults, with the new features, found no wrong answer and one restore that refuses reads. The page says which promises changed, held, broke or were not checked. |
| [The promises of 0.5.0](runs/promises-of-0.5.0.md) | That release's check under faults found no wrong answer, but missed limits of time. The page says which promises held, broke or were not checked. |
| [The promises of 0.4.0](runs/promises-of-0.4.0.md) | Fifteen promises are new. The page says what checked each under faults, and where the manual promises less. |
| [The reproductions of earlier bugs](runs/reproductions.md) | None gave a wrong answer or lost data after the redesigns. The page judges each that did not simply hold. |
| [Tests on a stalling machine](tests-on-a-stalling-machine.md) | Eight tests wait for events or count CPU time, where they went by the wall clock. |
| [Restoring the tests](runs/restoring-the-tests.md) | Four weakened tests have their sizes and loads back, except for one hop and one share of a fast path. |
| [Time zone rules that ship](shipped-zone-rules.md) | Named zones have the rules of ICU, so an update of the JDK changes no view. |
| [The drill of a rolling upgrade](rolling-upgrades.md) | A kept patch plays the next release, and a node's next process warms up before the present one stops. |
| [Messages that can gain fields](messages-that-gain-fields.md) | Added fields go ahead of a message with their lengths, so earlier builds skip them. |
| [Cheaper tests](cheaper-tests.md) | Nodes of ordinary tests use the quick compiler and share clusters, and no new test may sleep. |
| [Running the tests side by side](tests-side-by-side.md) | One runner plans all modules' classes by their recorded costs, and timed tests get CPUs of their own. |
| [Fuzzing the parsers](fuzzing.md) | A difference from a reference counts as a finding, and not only a crash. |
| [Reading the specifications](reading-the-specifications.md) | The code was read against Kafka, MicroRaft and PostgreSQL, and the page lists each mismatch. |
| Testers' reports after 0.6.0, on [the record](runs/tested-record.md), [clients](runs/tested-clients.md), [the operator's tools](runs/tested-operators-tools.md), [sources](runs/tested-sources.md), [transactions](runs/tested-transactions-and-rights.md), [the cluster](runs/tested-cluster.md), [PostgreSQL](runs/tested-postgres-and-backups.md), [files](runs/tested-files-archives-and-mirrors.md), [sinks](runs/tested-sinks.md), [decoders](runs/tested-decoders.md), [rights](runs/tested-rights-and-catalogs.md), [costly writes](runs/tested-long-writes.md) | Each found bugs, most of them at the edges of the newest fixes. |
| [A second reading of the tests that changed after 0.6.0](runs/second-reading-after-0.6.0.md) | Which changed tests are as strict as before, and which were restored. |
| [The manual against the code, after 0.6.0](runs/manual-after-0.6.0.md) | The verdict on each contradiction, and on each promise that had fallen out. |

## Measuring

| Page | What was decided or shown |
| --- | --- |
| [Where the time goes](runs/where-the-time-goes.md) | The main job takes 2.5 times the least CPU time, and its slowest epochs coincide with scans. |
| [After the redesigns](runs/after-the-redesigns.md) | The main job beside 0.5.0, and the fraud rules at the full load on 12 cores. |
| [The main job after 0.5.0](runs/main-job-after-0.5.0.md) | The cuts and the new types add no CPU time that stands out. |
| [The final figures of 0.6.0](runs/final-figures.md) | The main job takes 0.87 of 0.5.0's CPU time, and takes in 9.7 to 11 times Flink's events for each CPU second. |
| [Performance up to 0.5.0](runs/performance-up-to-0.5.0.md) | The figures that that release published. |
| [What the foundations cost](runs/cost-of-the-foundations.md) | One undisturbed pair of runs differs by 3%. The host disturbed the other four. |
| [What the fixes cost](runs/cost-of-the-fixes.md) | On the main job, no cost stands out from the machine's noise. |
| [A short manual](short-manual.md) | Pages follow what a user does, and a test keeps the budget of words. |
| [The manual's contradictions](contradictions-of-the-manual.md) | Which of them changed the product, and which only words. |
| [Streams that go unread](streams-unread-while-nodes-die.md) | Why a test of subscriptions failed now and then, and what it does instead. |
| [The other benchmarks, against 0.5.0](runs/width.md) | Most are level. The generator slowed the updates of large state, which is fixed. The back office runs at 0.8, probably for a bystander's short epochs. |
| [What the fixes after 0.4.0 cost](runs/cost-of-the-fixes-after-0.4.0.md) | No cost to the main job stands out, and the upgrade takes a full stop. |
| [The baseline](baseline.md) | Progress is measured against a fixed commit, in turn on one machine. |
| [Where the main job's CPU goes](main-job-cpu.md) | The profile is flat, so the fixed costs were cut. Half of release 0.1.0's CPU time was not reached. |
| [Giving Flink its best chance](flink-peer.md) | Flink runs rewritten SQL with the best settings that we found. |
| [Runs under overload](runs/overload-runs.md) | Every checked answer was right, and unsteady machines missed several targets for freshness. |
| [Release 0.1.0: the main job and queries](runs/release-0.1.0.md) | It held the full load for 15 minutes on one machine, and did not keep up on another. |
| [Release 0.1.0: the store](runs/release-0.1.0-storage.md) | It held pins at the standard load, and state of ten times its memory. |
| [Release 0.1.0: scaling, failures and membership](runs/cluster-0.1.0.md) | It scaled in line up to 64 workers, and ran with 1,000. |
| [The main job after the first fixes of 0.6.0](runs/main-job-after-0.6.0.md) | They add no CPU time that stands out. |
