# Changes that Debezium sends again

**The problem.** After a crash, Debezium starts from its last stored position and appends its changes a second time. Only offsets ordered a key's records,
so rows went back in time and deleted ones returned, until the replay ended (O5). A pin or a backup kept that state.

**The decision.** Each row and tombstone has the `ChangePosition` of its change, in about 25 bytes. A change that is proved to be earlier than its key's is passed over.
Dropping a real change would be wrong for good, and applying a repeat only for a while. So whatever is in doubt is applied.

| Order by | Why that alone drops real changes |
| --- | --- |
| `lsn` | An insert can be written before the delete of its key, and commit after it. `DebeziumRestartTest` has PostgreSQL do so. |
| `sequence` | A database that is restored, or a replica that was behind and takes over, uses the same positions again. And its first half is null in the first transaction, and comes from the stored offset after a restart. |
| The commit's time | Clocks are set back, and older releases of Debezium give only milliseconds. |
| One position for the whole source | Partitions are read at different speeds, and a topic may have several tables' changes. |

So the database's time must not be later, nor the commit before it, and two of the three numbers must be earlier. Within one transaction the LSN decides.
Positions of different connectors, databases, tables or servers are never compared.

**What is easy to miss.**

- The tombstone after a repeated delete has no position, and would delete a key that has come back since. So the row notes that it has just passed a
  delete over. After a hole in the log the tombstone may be of a later delete, and is applied.
- The key's latest change is applied again. Whatever an unproved repeat has done, the replay therefore ends with the right row.
- A snapshot's rows are always applied. Their LSN says nothing about transactions that were open, so they keep the key's earlier position.
- A repeat of a rejected record must not make the row unknown again, so rejected records have positions too.

**Wrong guesses.** The first two left a wrong row for good, as `debezium-changes-that-look-repeated.case` shows.

- *A snapshot that is dated after a change has it.* It is dated when its table is read, or by Debezium's clock. A batch of a snapshot's row, a new large value and a
  placeholder was sent twice. The second snapshot was applied, the new value passed over, and the placeholder took the old one. Now a snapshot keeps the key's position only if
  it has the values that the latest change left out. To forget the position at each snapshot would be simpler, but would let more repeats show.
- *Any two of the three numbers will do.* MariaDB and MySQL before 8 date a change by its statement's start, and another replica's files have other numbers.
  Together they outvoted a later GTID. Now only PostgreSQL's changes may disagree with their commits.
- *A hole in the log is soon passed.* One from retention never ends, so every repeated tombstone deleted its row. Now only a hole after the row counts.

**What is left.** Flattened events have no `source`, and rows of earlier releases have no position until their next change. The positions of MySQL, MariaDB, SQL Server and Oracle
follow Debezium's source code, and were not tried against those databases. There, repeats within a key's latest transaction are mostly applied. Other connectors' positions
are not read. MongoDB's events have a wall time in place of the cluster's, so they prove nothing.

**Tests.** `ChangePositionsTest`, `RepeatedChangesTest`, and `DebeziumRestartTest`, which starts Debezium 3.7 from a copy of its slot and its offsets.
