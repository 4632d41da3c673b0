# Backup and restore

**Problem.** Three copies do not survive a wrong `DROP` or the loss of a site. And views cannot be rebuilt from Kafka, which keeps
minutes or days. So a backup needs operators' state too: the sets behind a distinct count, and both sides of a join.

Only the chosen options were built; the others were ruled out by reading.

## Taking it

| option | why not |
| --- | --- |
| `COPY` of every relation | It has the results but not the state, so a restored view could not go on. |
| Each worker writes its segments to a shared folder | It needs a file system that all nodes see, and paths named over SQL. Segments also hold other epochs' versions, and differ between copies. |
| **A client pages through each shard at a pinned epoch** | Chosen. All bytes pass one gateway and one client. |

A page is one more kind of shard read. So it gets, with no new code, the retry on another copy, the low priority of scans,
TLS and the check of rights. This works because every copy scans a table in the same order.

## Loading it

| option | why not |
| --- | --- |
| Stream pages into a running, empty cluster as writes | Writes go to one shard's sequencer only. Opening that to all shards, and then swapping in offsets while epochs are in flight, would put a second path into the commit. |
| Work out the placement beforehand, and load all three copies | The tool would have to know all nodes, and repeat the leader's choice of homes. |
| **Load each shard once, before the node starts** | Chosen. The leader then forms the cluster from whoever holds the epoch, and copies are made as after a failure. |

The loaded epoch belongs to generation 0, which no running cluster uses. So the first real generation is an ordinary recovery from it.

The store cannot evict an open epoch, so loading a shard in one epoch would need it all in memory. Each page is therefore sealed
as an epoch of its own. The restored epoch must come after all of those, which is why its number can be higher than the backup's.
