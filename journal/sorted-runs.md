# Indexes as sorted runs

**Problem.** An index was an ordered table with a key for each row. A changed row cost each of three replicas a removal and an insertion, in a hash index
and in a key index, and left a tombstone that reads had to pass. The dashboards' index of sellers took about 2,000 ns an order, which is six times its view, and 1.5 cores at the main job's rate.

**Today.** Rows of up to 80 bytes lie in a tree whose nodes buffer changes as sorted runs. Nodes and pages are ordinary values of one hashed table, so undo, pins,
deltas, transfers, serving nodes, backups and spilling did not change. [The manual](../docs/internals/store.md#sorted-runs) has the rules. Indexes of earlier releases keep their form until they are created again.

## Method

All figures are CPU time of threads, on 4 CPUs of a virtual machine (AMD EPYC) whose load was 35 to 55. The two forms took turns epoch by epoch in one process, with the same changes.
Totals count a leader, two followers and three replicas' files, but no network. Equal runs differ by up to a fifth. Both programs were throwaway.

## The dashboards' index

The real dataflow ran `seller_revenue` and its index at 750,000 orders a second, in 256 shards. These are three rounds. Both forms ended with the view's rows.

| | row by row | runs |
| --- | --- | --- |
| What the index adds, ns an order | 2,085, 2,177, 1,787 | **596, 618, 515** |
| Of that at one follower | 571, 589, 491 | 51, 57, 48 |
| Deltas, bytes an order beyond the view's | 13 to 16 | 36 to 42 |
| A page of 20 rows from each of 16 shards, µs | 365, 376, 369 | **68, 67, 69** |
| A replica's memory, MB | 101 | 10 |

The final shape, with four runs and reused cells, added 585, 680 and 510 ns against 2,126, 2,413 and 1,932. Its pages took 65 to 72 µs, and its replica 14 MB.

A first prototype, with one level and no long rows, took 300 ns and 200 µs. It merged half as often, and its reads paid for that.

**The limit** is about 150 ns: an order makes 1.1 changes of 20 bytes, and each must be encoded, sent to its band, sorted and written about twice on three nodes.
Of the 580 that are left, about 170 go to the tree with its puts, 200 to decoding the view's changes and encoding and shipping them as rows, 100 to the followers and 90 to files. No method has over 6% of the profile.

## What it costs elsewhere

One shard had so many rows with random keys, and an update was one removal and one insertion. Reads were at random keys, so mostly cold.

| Rows, and updates an epoch | ns a change, by row → runs | Delta, bytes a change | Look-up, µs | 20 rows backwards, µs | Look-up once quiet, µs |
| --- | --- | --- | --- | --- | --- |
| 2 million of 20 bytes, while they are loaded | 3,380 → **1,570** | 24 → 120 | | | |
| The same, 500 | 6,910 → **2,670** | 23 → 162 | 3.1 → **12.5** | 3.9 → 12.7 | 2.5 → 3.2 |
| The same with rising keys, as of a time | 3,330 → **1,150** | 23 → 13 | 3.1 → 5.0 | 3.4 → 5.1 | 2.1 → 4.5 |
| 500,000 of 80 bytes, 500 | 7,160 → 6,350 | 83 → 574 | 2.8 → 9.5 | 6.2 → 10.6 | 1.4 → 2.6 |
| 6 million in a store of 24 MB, 500 | 8,520 → 5,880 | 25 → 276 | 32 → 44 | 585 → **37** | 34 → 16 |
| 1 million, 20 (without files) | 7,970 → 3,420 | 23 → 197 | 2.4 → 11.9 | 3.2 → 13.0 | 1.5 → 2.7 |
| 1,000, one (without files) | 21,900 → **38,400** | 30 → 1,500 | 0.5 → 1.5 | 0.8 → 1.6 | 0.3 → 1.0 |

Each is one run. In the store of 24 MB the index took 140 to 190 MB on disk, which the operating system had cached. Its worst epoch took 12 ms by row and 8 ms in runs, and one turn of merging it when quiet took 170 ms, for a reason that we did not find.
A quiet index is scanned at 30 to 50 ns a row, against 30 to 130, and a busy one at about 100.

So reads of a large index that is changing take three to five times as long, since they meet about ten pages and not one leaf. That is 10 µs more for each shard that a query asks.
A single row's update writes 3 KB where it wrote 60 bytes, beside a sync that takes ten times as long. Changes that do not cancel make deltas, and so continuous backups, up to eleven times as large. [Splices](splicing-pages.md) have since removed the first cost, and that of quiet merges.

## The options

| Option | Outcome |
| --- | --- |
| One base and up to 16 runs, as in the prototype | Each merge rewrites the whole index, so its cost and its stall grow with the index. Not built again. |
| Levels that each span all keys | It needs merges that go on over many epochs, and a seek in an ordered table for each run. On disk those are slow, and go only forwards. Not built. |
| **A tree of nodes that buffer runs** | No merge is larger than a node. Rising keys and clustered deletions reach few children, and so go straight down. Two epochs are compared by leaving out the nodes and pages that they share. |
| Runs of keys and tombstones, for any ordered table | A count would need a read before each write, and opposite changes would meet only at the bottom. Not built. |
| Long rows in pages too | Merging costs by the byte. At 120 bytes runs took 9,500 ns a change against 8,400, and six times the deltas. Hence the 80 bytes, and longer rows are stored as before. |

These shapes ran once each, side by side. The first two figures are the dashboards' view with its index, and the others are for 2 million rows.

| Page, bytes | Share of a page that pays for rewriting it | Runs in a node | ns an order | A page of 16 shards, µs | ns a change | Look-up, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 2,048 | 1 | 6 | 795, 863 | 112, 92 | 2,656 | 14.8 |
| **2,048** | **1/2** | **4** | 1,020, 758 | 60, 61 | 2,540 | 12.6 |
| 2,048 | 1/4 | 6 | 1,026, 959 | 43, 46 | 2,621 | 14.2 |
| 1,024 | 1/2 | 6 | 921, 955 | 60, 62 | 2,987 | 12.7 |

## What went wrong

- **The store stalled where the tree did not.** With bounded merges, the worst epoch of a 44 MB shard still took 60 ms. The store reused no cell of over 256 bytes, and copied a whole table
  once its garbage equalled its rows. Cells of up to 16 KiB now have sixteen sizes for each doubling, and are reused. That costs 3% of their memory, and the worst epoch then took 5 to 10 ms.
- **Going straight to the pages was too eager.** At first any 256 bytes of changes did. A mere 2,400 changes a second would have logged 8 MB a second, also into backups. Now only one row's update does.
- **So was merging a quiet index.** After a fixed 0.4 s, a large index with a burst each second would have been rewritten again and again. The wait now grows with its rows.
- **And it was too shy.** A steady trickle of single rows kept a loaded index from ever being quiet, and look-ups took 8.9 µs instead of 2.5. Such rows no longer count.
- **A row that is taken back too often is found later.** That is a broken invariant, which used to suspend the index in its own epoch. It now does so once the changes meet. A read that passes the row fails meanwhile.

## Other ordered tables

`storefront_countries` was not moved. While it fills, it takes 1,150 to 1,260 ns an order, and its key index is a third of the lanes' part. But its values change in place by key, so runs could only replace that index, and scans would
need a look-up for each row. By the profile the key index costs about 1,000 ns for a new key on three replicas. Runs took 2,000 for the same in the table above, since new keys never cancel. This is reasoned from those two runs; it was not built.

Views that are stored as counted rows could use runs as they are. They are mostly read by key, which would be slower, so they stay as they were. That was not measured.
