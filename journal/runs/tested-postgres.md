# PostgreSQL as a source, tested apart from its author

A model that had not written the source read it for counter-examples, and ran them against PostgreSQL 15 and three nodes of 1 GiB.

## What broke

| Upstream, between two checks of the catalog or during a pause | Was | Is |
| --- | --- | --- |
| `SET UNLOGGED`, writes, `SET LOGGED`, under `FOR ALL TABLES` | Writes lost | The table is copied again |
| `ATTACH PARTITION`, writes, `DETACH`, under `publish_via_partition_root` | Writes lost | Copied again |
| A column lends its name to another and takes it back | The other's values | Copied again |
| An enum gains a label, rows use it, and its spelling is corrected | The old spelling | Copied again |
| A label is renamed, used, and renamed back | The wrong label | The source stops |
| `TRUNCATE` and `SET DEFAULT` | A needless stop | Goes on, if the table has a TOAST table |
| A byte of WIN1252 that UTF-8 lacks | "Unreachable" for ever | The source stops |

A `CREATE TABLE … FROM SOURCE` that was cancelled while PostgreSQL had an open transaction left its sender and its temporary slot until that
transaction ended. Nine tries used up the server's. A source's copies now share one slot name, and each reader ends an older holder, as for the main slot.

The fault test's own clients could deadlock in PostgreSQL, which failed it once. They now lock in one order.

## Stop, or copy again?

The first four leave the same traces in the catalog as harmless DDL: a new file, or new versions of columns' rows.

| Option | Verdict |
| --- | --- |
| Stop at each such trace | `TRUNCATE` and `VACUUM FULL` would stop a source under `FOR ALL TABLES`. |
| Refuse tables that the publication does not name | Ends only the first, and refuses the most common publication. |
| Look for a `TRUNCATE` in the stream | `TRUNCATE`, `SET UNLOGGED`, a load and `SET LOGGED` has one too. |
| **Copy that table again, and hide the source's epochs until the stream has reached the copy** | Always right, and it reuses the copy of a new table and the sweep of a new snapshot. |

A copy waits for PostgreSQL's open transactions, and the source's tables are stale meanwhile. So facts spare it where there are any.
Only `ALTER TABLE` replaces a table's TOAST table, so `TRUNCATE` and `VACUUM FULL` need no copy if it has one, or if the publication names it.
A new label needs one only if the stream uses it before the moment at which the catalog first showed it.

**A wrong guess.** The next attempt was to find each doubt again in the catalog. One that comes from a label's use is not there, and the reader started over for ever.

## What held

- Some fifty types with odd values, alike from the copy and the stream, and keys whose text changes while their value stays, such as 1.0 and 1.00.
  Refused with a clear error: timestamps at PostgreSQL's limits, `json` with `\u0000`, and arrays with bounds or two dimensions.
- Savepoints, prepared transactions, transactions that spill, origins, logical messages, `REINDEX CONCURRENTLY`, `CLUSTER`, LATIN1, and a database's own `DateStyle` and `bytea_output`.
- 270 changes of key a second in savepoints, each leaving a large value out: readers stayed within about 0.1 s.
- A pause inside a large transaction, with queries, a new index, view and sink, a replacement, `INSERT … SELECT`, and Kafka sinks of plain and mixed views. No sink got a half, nor during a `TRUNCATE`.
- Transfers with seven large transactions, three moments of `UNLOGGED` and four truncations, while each of three nodes was killed in turn. All 367 reads of tables, an index,
  a join and pins, half of them on a serving node, had the right total, and none was refused.
- A view that joins two such tables with a Kafka source, through three large transactions: 487 right reads, and none refused.
- A restore of a continuous backup beside its running original. Each followed PostgreSQL through a slot of its own.
- A stop in the middle of a new snapshot or of a second copy kept the last right rows, and dropping the table at fault let the others go on.
- The slot followed writes to another database while the cluster had no clients.
- The password is in no log, `SHOW CREATE`, `tidemark.sources` or audit row.

## Left as it is

- A view that is replaced while its source is paused inside a large transaction gives `57P03` until the source goes on, although the old version could be read.
- `snapshot = 'again'` on a restored copy that still lacks its password waits until it is cancelled. `tidemark.sources` names the cause.
- Only the log says why a second copy waits. `tidemark.relations` shows the tables as behind.
- A value of 30 MB stops the source on nodes of 1 GiB, with an error that says so.

Not tried: speed, subscriptions on a serving node, TLS, synchronous replication, PostgreSQL above 15, a full disk, and a restore of a single copy from inside a large transaction.
