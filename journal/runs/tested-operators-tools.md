# The operator's tools: failovers, mirrors, restores and full disks

A model that tested the operator's tools ran these on f71901b58, with PostgreSQL 15, real brokers, and one to four nodes on three shared CPUs.
Each find has a script in [the known bugs](../../testing/known-bugs/README.md), which passes with `CONTROL=1`. Causes are read from the code, unless a row says otherwise.

## What broke

| Bug | What happens | It takes | Runs | Cause |
| --- | --- | --- | --- | --- |
| N130 | A source stops at an older copy of PostgreSQL. A plain `RESUME` then follows that copy, with a lost sale and without a new one, for good. | A failover to a standby that is behind and has a copy of the slot | 4 of 4, and 1 of 2 with little log to decode | SlotSession:216 confirms the committed position before ChangeStream:148 has compared. The slot was seen to move, so the next attempt expects nothing (ChangeStream:88). |
| N135 | An older copy is followed with no stop, and the lost sale stays. | A server that is put back from before a new snapshot, with no transaction read since | 2 of 2 | A new snapshot has no last transaction to compare (SlotSession.copyAll, ChangeStream:88). No timeline is checked. |
| N131 | `max_staleness = '2s'` passes rows that are over 20 s old, for under a second after a restart. | Any earlier failover to a standby that was behind | 6 of 7, of five restarts each, with the source paused or running | The monitor asks before its keeper knows the offsets' shift (SlotMonitor:63), so the log seems to end early. |
| N132 | `wait_for_lsn` returns at once for a sale at the new primary, which Tidemark has never seen. | A failover to a standby that is behind, until the source has stopped | 2 of 2 | SlotWaits:35 refuses only a stopped source, and not an unreachable one. |
| N134 | Reads of all a source's tables wait until they are cancelled, for over three minutes in one run. The source is `running`, with no error. | A transaction of PostgreSQL that outgrows the disk | 2 of 2 | HalfTransactions:81 gives the earlier rows up once pins are refused, and :90 counts a source that waits for the disk as moving. |
| N133 | An exact mirror is refused as different, and no statement goes on. | A compacted topic, in which a key changed twice among the last records counted | 2 of 2 | TailComparison:116 needs all of those records, also outdated ones. |

All but N131 also showed at 4f6d207a5, in one run each. N131 showed in none of four runs there, although the monitor is unchanged, so a fix is not proven.

## What held

- **Failovers without a slot,** under transfers, inside a large transaction, inside a new snapshot, and beside a killed node. All 122 answers were whole, 28 reads were refused, and each new snapshot equalled the new primary (`hunts/postgres-failovers-under-load.py`).
- **A restored copy beside its original** followed PostgreSQL through a slot of its own, and its `DROP SOURCE` left the original's. It refused `max_staleness` while paused.
- **Mirrors,** there and back, with backfills: after rejected events, a rest without views, a late start, an accepted gap, a pause and a killed node, and with an archive. One with another last record was refused (`hunts/mirrors-after-a-sources-history.py`). Upsert sources stopped where the mirror's cleaner had removed unread records.
- **Parquet sources** in two single copies from the middle of a reading and in two points of a continuous backup, on other numbers of nodes. A folder that was away and came back as a copy counted nothing twice. Its new times of modification barred new views, as in N93 (`hunts/parquet-sources-in-restores.py`).
- **`--lost-workers`** never had an outdated replica served, and all rows came back with a worker that had been given up (`hunts/lost-workers.py`).
- **Full disks.** Exports failed and left nothing. A single copy failed, had no manifest, and released its pin. An archive waited, and was whole afterwards. A restore failed, with a stack trace, and the same command succeeded with room.
  Growing, `cluster restart`, `down` and `up` kept all rows after another program had filled the disk once. Under N134, `DROP` and other tables went on, and with room the source ended right.

## Leads left

- N130 with Patroni or PostgreSQL 17's own synchronised slots. The script copies the slot's folder.
- Whether N131 also follows a mere change of leader, and whether it lets a view's sources count as in step.
- Whether N134's reads already wait on any disk that is 75% full, for as long as a large transaction or a snapshot takes.
- A clean switchover and back, in which the first primary keeps the old slot and its log. A slot of a given name on a new host (SlotSession:90). Two-phase commit across a failover.
- Mirrors with transactions, trailing markers or Debezium's positions, one that is truncated just after the move, and a move during a backfill.
- Parquet sources on S3 in restores, and a file that arrives after the point and expires before the restore.
- `--lost-workers` with three coordinators, and full disks on several nodes under load.
