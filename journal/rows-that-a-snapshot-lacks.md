# Rows that a snapshot lacks

**The problem.** A snapshot only added rows. Debezium streams from the snapshot's place in the log, so a row that was deleted before it stayed for good ([N120](bugs/N120-second-snapshot-left-deleted-rows.md)).

**The decision.** The record with a table's `last` or `last_in_data_collection` goes to every shard, which stores it and sweeps its rows within the epoch's budget.
A row of that table becomes unknown if its last record is older and of another snapshot or none. Records that come after the sweep, from a partition that trails, are judged alike.
A snapshot is known by a hash of its place in the log, which each row keeps. A shard that has seen only one snapshot and later records does not sweep.

| Other options | Why not |
| --- | --- |
| Delete the rows | A blocking snapshot with a filter has the same markers, and a row of the snapshot may lie unread in another partition. |
| Stop the source at a second snapshot | Each restart during the first would stop it, even with no deletes, and so would each later source of that topic. |
| Go by `first` and its time | Compaction removes that record, and a table of one row lacks it. |
| Go by the snapshot's `ts_us` | With `snapshot.max.threads = 3`, Debezium 3.7.1 dated each chunk apart, and the last row before the second. Its `lsn` and `txId` were constant. |
| Spare blocking snapshots, whose `sequence` has a first half | An unfiltered one is the way to mend a restored database. So a filter withholds rows needlessly (N125). |

**Which table.** A table is known by the names in its events. PostgreSQL's and Oracle's connectors read one database each, so there the connector's name replaces the database's ([N234](bugs/N234-renamed-database-left-deleted-rows.md)).
Events without such names cannot be told apart ([N236](bugs/N236-snapshot-withholds-another-databases-rows.md)).

**Cost.** A row that a snapshot has read keeps up to 16 more bytes, and any other 4. Each turn reads one more key. These sizes are computed, and throughput was not measured.

**What is left.** A snapshot without a marked last row is not noticed (N120). Only PostgreSQL was tried with a real Debezium. Rows from before 0.4.0 have no position and are never judged,
and nor are MySQL's changes that 0.6.0 or earlier stored, whose hash has their server in it.
