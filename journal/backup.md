# Backup and restore

**Problem.** Three replicas do not survive a wrong `DROP` or the loss of a site. Views cannot be rebuilt from Kafka either, which keeps only
minutes or days of events. So a backup needs the operators' state too, such as the sets behind a distinct count and both sides of a join.

**Today.** A client takes a backup by paging through every shard at a pinned epoch. A restore writes each shard as one segment before its
node starts, and the new cluster then makes the other replicas as it would after a failure.

The options in the two tables were ruled out by reading, not built.

## Taking it

| option | why not |
| --- | --- |
| `COPY` of every relation | It has the results but not the state, so a restored view could not go on. |
| Each worker writes its segments to a shared folder | It needs a file system that all nodes see, and paths named over SQL. Segments also hold other epochs' versions, and differ between replicas. |
| **A client pages through each shard at a pinned epoch** | Chosen. All bytes pass one gateway and one client. |

A page is one more kind of shard read. So it gets, with no new code, the retry on another replica, the low priority of scans,
TLS and the check of rights. This works because every replica scans a table in the same order.

## Loading it

| option | why not |
| --- | --- |
| Stream pages into a running, empty cluster as writes | Writes go to one shard's sequencer only. Opening that to all shards, and then swapping in offsets while epochs are in flight, would put a second path into the commit. |
| Work out the placement beforehand, and load all three replicas | The tool would have to know all nodes, and repeat the leader's choice of workers. |
| **Load each shard once, before the node starts** | Chosen. The leader then forms the cluster from whoever holds the epoch, and replicas are made as after a failure. |

The loaded epoch belongs to generation 0, which no running cluster uses. So the first real generation is an ordinary recovery from it.

## Pages go straight into segments

The first restore put each page into an open store, and sealed it as an epoch so that it could be evicted. It passed its tests, which
are small. With 200 million rows in nodes of 512m it had loaded 1,977 of 5,497 MiB after 231 s, when I stopped it. Half of eight stack
samples were in the hash index or its repacking, and two in merges.

Pages come in hash order. So memory held a narrow range of hashes, which crowds one corner of an index that is sorted by hash. Tables
have seeds of their own to prevent just that, but a restore fills a table from itself.

Scan order is also the order of a segment. `BulkLoader` therefore writes each shard as one segment, with no log, index or merge, on several
threads. The same restore then took 51 s in all, with 60 s of CPU in the command. It also keeps the backup's epoch number, and a load
that is cut off leaves no replica behind. It checks the order, since a lookup would silently miss a row that is out of place.
