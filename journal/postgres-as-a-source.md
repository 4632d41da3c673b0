# PostgreSQL as a source

**Problem.** Through Debezium and Kafka, each table is a topic of its own, so a query can see a unit that has left the stock and is not yet
reserved. One replication slot has all tables in the order of their commits. The promise is that every epoch shows them as they were after one
of those commits. Only the chosen designs were built. The others were rejected by reasoning.

## What a table is

| Option | Verdict |
| --- | --- |
| An upsert source that names another as its stream | Reuses the most, but some forty places take any source for one with its own offsets, and would fail only at run time. Its operator keeps a tombstone for ever, and a partition, a time and a note with each row. It cannot truncate. |
| A user's table, written by the large writes' machinery | Everything would go through shard 0, and a transaction would be stored twice. |
| **A kind of relation of its own** | The compiler lists the switches. To builds, indexes and sinks it is stored rows, like a view. It takes the keyed layout, the builds, the input queue and the bursts' budget as they are. |

Its operator keeps the last event of each key, by a number that the lane gives each event. Each row stores that number, in 8 bytes. A
truncation goes to all shards and sweeps out lower numbers. A new snapshot is the same: write all rows, then sweep out the older ones. So it needs no second
copy of the table, and views and sinks hear only of differences.

**A wrong guess.** Each shard first swept one page whatever its budget, so that a small truncation would never take two epochs. With 256 shards and rows
of 1 KB, that was the whole table. Truncating 600 MB on nodes of 1 GiB held one epoch for 5.5 s, and another source with it. Within the budget
the same truncation takes 5.9 s, and the other source's rows were at most 1.0 s old, of which 0.4 s is the probe's own period. A new table also swept after
its copy, which scanned it for nothing. It now sweeps first.

## Hiding half a transaction

| Option | Verdict |
| --- | --- |
| Hold the barrier until the transaction ends | Stalls every other source, and an epoch must fit into memory. |
| Stage the transaction on disk, and then apply it | Still takes many epochs to apply, and writes it twice. |
| **Apply it at once, and read the last whole epoch** | The prior versions of large writes do that already. |

The reader reports its whole state with each epoch, including how many messages of the open transaction it has delivered. After a rollback the
server sends that transaction again, and so many are skipped. Applying them twice would be wrong for a change of key.

Large writes make views wait. A source can stop in the middle of a transaction, and then they would wait for ever. So a view that has no
other input gets a prior version too, and the others give `57P03` at once while the source stands.

Transactions of up to 16,384 rows enter an epoch whole. If larger ones follow each other, nearly every barrier falls inside one, and readers would
never move on. After two such epochs, the reader stops at the next commit until the barrier has passed.

## Adding a table

| Option | Verdict |
| --- | --- |
| Hold the stream during the copy | The other tables go stale for as long. |
| A plain snapshot, and skip transactions by their ids | Needs no slot, but a commit can be streamed before any snapshot sees it, and would be lost. |
| Catch up through a second slot, as subscriptions do | Decodes the log twice, and needs a handover. |
| Merge the copy and the changes in the operator | Needs tombstones, and values that are unknown for a while. |
| **A temporary slot for the position, and keep the table's changes in memory meanwhile** | The stream waits only once they pass a thirty-second of the heap. |

The parts of a parallel copy lock with `NOWAIT`. Otherwise they could queue behind DDL that waits for the first part's lock, and PostgreSQL
would not see that deadlock. A table that is rewritten between the snapshot and the lock looks empty, so its file is compared.

## A change of key that leaves a large value out

The old row lies in another shard. Passing values between shards would add a stage for all tables, and a chain of such changes needs several.
So the reader fetches the value from PostgreSQL. If the row still is that transaction's, the value is exact. Otherwise it may be too new, but
whatever changed it is in the stream, so the tables stay hidden until that reaches the moment of the fetch. It costs a round trip for each such row.

## What the stream hides

Chunks wait for a query of the catalog, at most every 40 ms, and until a snapshot sees their transactions. It compares what cannot come back once
it has changed: the oid of the table's entry in the publication, the `xmin` of the publication's row, and the numbers of the columns. `ALTER … TYPE int USING n + 1`
changes neither type nor number, but the column's `xmin` and the table's file together. A `SET DEFAULT` and a `TRUNCATE` between two checks look the same, and
stop the source needlessly.

**An older copy of the server** has the same identifier and timeline, and the slot too. Its slot is behind, but so is that of a server that has crashed,
and its log may have grown past our position. So the reader starts at the slot's position and not at its own. What it gets again must end with the
very transaction that it had last, by position, id and time.

**Not seen:** `SET UNLOGGED` and back between two checks under `FOR ALL TABLES`, which looks like `VACUUM FULL`. Columns that swap their names and
back are noticed by their places in the stream, unless one is not followed and an earlier column was dropped.

## The slot

- The reader creates it, once the source is committed, so a statement that fails leaves none.
- A paused node keeps its connection. Each reader has its source's token and the time of its orders in its `application_name`, and ends only an older one.
- `withAutomaticFlush(false)` keeps the driver from confirming keepalives. It also takes its status interval for the socket's timeout, and a timeout
  within a message for silence, so the interval is off and the reader sends each status itself.
- The gateway drops the slot after `DROP SOURCE`, and the leader tries too, in case that fails. At first this late try took the slot of a new source with the
  same slot name. It now spares a slot that is past any position known at the drop.
- A source that is held back keeps its reader, unlike a topic's. Otherwise each hold would begin a copy or a large transaction anew.
- A restore removes the token and the slot's name from the source, so the copy has nothing to take or to drop.
- The offset is the LSN, so that cuts and freshness work as for any log. It counts bytes, so the pacing by cuts and the weighing of partitions leave the slot out.

## Figures

`bin/tidemark bench postgres --rows 2000000 --changes 500000 --sizes 100,2,20000,500000 --memory 2g` ran twice. Three nodes, both PostgreSQL servers and the load
shared four CPUs of a machine with a load of about 70, so these are rough. The rows have six columns. Tidemark keeps three copies and a grouped view, and
the subscription one copy without fsync. Each reads the same backlog alone. All answers were right.

| Rows a second | Subscription | Tidemark | Its CPU s per million | Decoding alone |
| --- | --- | --- | --- | --- |
| Snapshot, cold | 356,000; 506,000 | 375,000; 363,000 | 9.5; 9.3 | |
| Snapshot, again | | 589,000; 510,000 | 5.6; 6.3 | |
| Transactions of 2 | 53,000; 60,000 | 122,000; 114,000 | 16.4; 17.3 | 298,000 |
| Of 100 | 112,000; 115,000 | 231,000; 253,000 | 11.1; 9.0 | 775,000 |
| Of 20,000 | 117,000; 87,000 | 229,000; 244,000 | 9.1; 9.3 | 594,000 |
| One of 500,000 | 94,000; 91,000 | 163,000; 144,000 | 8.3; 9.7 | 268,000 |

Freshness had a p99 of 160 ms at 30,000 rows a second, and of 215 ms at 100,000.

The roofline for the stream is the server's one process that decodes, which is the last column without the cost of sending. Tidemark is at a third to a half of that, with
two to three of the four CPUs busy, and the compilers still at work. `pg_recvlogical` was tried as that bound first, and was slower than Tidemark.

The snapshot is bound by the four CPUs, and misses a million rows a second there. One node with one copy took 1.22 and then 1.44 million, at 2.5 and 2.0 CPU s per million. In a
profile of three nodes, reading and parsing were 15% of the samples, and the rest lay mostly in the store.

One transaction of 1.2 million rows of 1 KB went into three nodes of 1 GiB in 39 s, on the same CPUs. Reads saw none of it and then all. A second source's rows were
mostly under 1.7 s old meanwhile, and once 2.7 s, again with the probe's period.

### On a quiet machine

These ran on 32 AMD EPYC CPUs that ran nothing else. The stream was slower there than on the four busy CPUs. Three runs of 543a0068e with the default options were cut off after 400 s, without output. Three with `--rows 500000 --changes 200000 --sizes 100,2 --rate 20000 --seconds 5` gave:

| Thousand rows a second | Subscription | Tidemark |
| --- | --- | --- |
| Snapshot, cold | 405, 383, 388 | 742, 746, 726 |
| Snapshot, again | | 828, 876, 894 |
| Transactions of 100 | 93, 91, 86 | 98, 97, 94 |
| Of 2 | 51, 55, 45 | 51, 54, 52 |

Freshness had a p99 of 147, 151 and 148 ms.

The server's sender was at 98% of a CPU, while Tidemark's reader was at 52%. The server sends each row by itself, and wakes the reader for each. A bare reader of the slot in Python, on a busy machine, tried three ways:

| The reader | MB a second |
| --- | --- |
| Wakes for each packet | 16.6 and 17.0 |
| Pauses for 1 to 5 ms | 17 to 29 |
| Pauses, and has a receive buffer of 32 or 64 KB | 28 to 35 |

The small buffer was rejected, since it would cap a far link. Since db3589392 the reader pauses for 2 ms once it has read all that has come. Builds from before and after it ran in turn, three times each, with 4 million rows and the nodes on 12 cores. [The runs' page](runs/final-figures.md#postgresql-as-a-source) has the command and all figures. These are the medians.

| Thousand rows a second | Subscription, all six runs | 543a0068e | a75b39c62 | CPU s per million, before and after |
| --- | --- | --- | --- | --- |
| Snapshot, cold | 428 | 2,176 | 2,116 | 4.2, 4.2 |
| Transactions of 2 | 45 | 53 | 76 | 33.6, 15.8 |
| Of 100 | 89 | 107 | 155 | 22.7, 14.4 |
| Of 20,000 | 91 | 105 | 124 | 17.7, 12.7 |
| One of 500,000 | 76 | 74 | 107 | 17.5, 11.0 |

For each size of transaction, the slowest new run beat the fastest old one. The goal of 250,000 changes a second is still missed, and the snapshot meets its goal twice over. Freshness at 100,000 rows a second had a p99 of 180 to 219 ms.
