# Changes that Debezium sends again

**The problem.** After a crash, Debezium starts from its last stored position and appends its changes a second time. Only offsets ordered a key's records,
so rows went back in time and deleted ones returned, until the replay ended (O5). A pin or a backup kept that state.

**The decision.** Each row and tombstone has the `ChangePosition` of its change, and a `ChangeHistory` with 64-bit fingerprints of the changes before it. A fingerprint
covers the position, the database's time and the new row. Envelopes and flattened events of all six databases go by one rule.

| A change | What happens |
| --- | --- |
| Is the key's latest | It is applied. |
| Is in the history | It is passed over. If it lacks the time or the place in the log, or shares the latest's position, it is in doubt. |
| Looks older than the latest, and may have been forgotten or in a gap of the topic, or has the time of one in the history | It is in doubt. |
| Any other | It is applied. |

A doubt fails reads of that row with `55000`. The row keeps its values underneath, since the replay's last change may leave a large one out.

**The first design passed over whatever looked older.** No single number shows even that:

| Order by | Why that alone drops real changes |
| --- | --- |
| `lsn` | An insert can be written before the delete of its key, and commit after it. `DebeziumRestartTest` has PostgreSQL do so. |
| `sequence` | A database that is restored, or a replica that was behind and takes over, uses the same positions again. And its first half is null in the first transaction, and comes from the stored offset after a restart. |
| The commit's time | Clocks are set back, and older releases of Debezium give only milliseconds. |
| One position for the whole source | Partitions are read at different speeds, and a topic may have several tables' changes. |

So the database's time must not be later, nor the commit before it, and two of the three numbers must be earlier. Within one transaction the LSN decides.
Positions of different connectors, databases, tables or servers are never compared. But a restored database with a slow clock goes back in all three, and its changes
were dropped (O23). That order now only raises a doubt.

| Other options | Why not |
| --- | --- |
| Withhold every older change until the replay reaches the stored one | It needs no history, but each ordinary crash of Debezium would fail reads. |
| Stop the source at a doubt | It would never read the rest of the replay, which ends the doubt. |
| Remember every change | State would grow with the topic instead of its keys. |
| Up to 4,096 changes | The history is written with the row, so a busy key would write 40 kB in each epoch. With 256 it writes about 2.5 kB, and a quiet key holds 16 in about 200 bytes. These sizes are computed. The cost in throughput was not measured. |

**What is easy to miss.**

- The tombstone after a repeated delete has no position, and would delete a key that has come back since. So the row notes that it has just passed a
  delete over. After a hole in the log the tombstone may be of a later delete, and is applied.
- The key's latest change is applied again. Whatever an unproved repeat has done, the replay therefore ends with the right row.
- A snapshot's rows are always applied. Their LSN says nothing about transactions that were open, so they keep the key's earlier position.
- An applied change that does not follow the latest empties the history. It may be a repeat in another spelling, and then the changes after it are needed again.
- A restart changes the first half of `sequence`, and Debezium's own `ts_ms`. Neither is in the fingerprint.
- Nor is MySQL's `row`. Debezium gives all statements of a compressed transaction one `pos`, and each counts its rows from 0, so a real change could match an earlier one.
- MongoDB's `ts_ms` is the cluster's second, or since DBZ-9683 a wall time. With `ord`, either names a change, though a wall time need not rise.
- A repeat of a rejected record must not make the row unknown again, so rejected records have positions too.

**Wrong guesses.** The first two left a wrong row for good, as `debezium-changes-that-look-repeated.case` shows.

- *A snapshot that is dated after a change has it.* It is dated when its table is read, or by Debezium's clock. A batch of a snapshot's row, a new large value and a
  placeholder was sent twice. The second snapshot was applied, the new value passed over, and the placeholder took the old one. Now a snapshot keeps the key's position only if
  it has the values that the latest change left out. To forget the position at each snapshot would be simpler, but would let more repeats show.
- *Any two of the three numbers will do.* MariaDB and MySQL before 8 date a change by its statement's start, and another replica's files have other numbers.
  Together they outvoted a later GTID. Now only PostgreSQL's changes may disagree with their commits.
- *A hole in the log is soon passed.* One from retention never ends, so every repeated tombstone deleted its row. Now only a hole after the row counts.

**What no reader can decide.** Each pair gives the same bytes and needs different answers. They are the known issues [O5](bugs/O5-repeats-that-showed-signs.md) and [O23](bugs/O23-new-change-equals-an-old-one.md).

| A key's records | One situation | The other | Chosen |
| --- | --- | --- | --- |
| A, B, A without positions | A replay has begun. | The value was set back. | Apply |
| A, B, A with A's position, time and row | A replay has begun. | A restored database made the same change at the same place and time. | Pass over |

**Missed at first.** A source with `start_at` has not read the earlier records either, but only a trimmed topic had a hole for them, so a repeat of one
was applied. Any first read that begins after offset 0 now notes a hole.

The positions of MySQL, MariaDB, SQL Server, Oracle and MongoDB were not tried against those databases.

**Tests.** `ChangePositionsTest`, `RepeatedChangesTest`, and `DebeziumRestartTest`, which starts Debezium 3.7 from a copy of its slot and its offsets, with envelopes and with
flattened events. The other databases and the restore are in `debezium-*.case`.
