# The fixes of the PostgreSQL source and of backups, tested

A model, the tester of PostgreSQL and backups, tested d11c5312c for 20 minutes on three CPUs of a busy machine, with PostgreSQL 15 and nodes of 1 GiB. The finds have been fixed since, and the probes are in [hunts/postgres](../../testing/known-bugs/hunts/postgres/probelib.py).

## Finds

Each showed at least twice, and passed with `CONTROL=1`. None takes a fault. A thread dump proves N200's cause, and the others were read.

| Bug | What happens | Cause |
| --- | --- | --- |
| N200 | A value that is fetched for a changed key is too long, or does not fit. The source shows `running`, and still served a sold item after 90 s. | `MovedValues.fetch` throws inside an open `COPY`. `SlotSession:225` then queries that connection, and waits for the driver's lock. |
| N201 | After `text` became `char(5)`, the advised snapshot stores padded text. A lookup finds nothing, and a joined revenue is 7 for 12. | `UpstreamTypes.fits` lets any type fit `text`. |
| N202 | A view takes a renamed table's name. The source stops, and each advised snapshot fails. Release 0.6.0 followed it, and such a source stops at the upgrade. | N25's `requireNoNamesake` counts relations of any kind. |
| N203 | A source that moves to another server leaves its slot on the first, also once it is dropped. | Only a drop makes an `OwedSlot`, for the last address. |
| N204 | A row of 15 MB stops its source for memory, with no table named. `RESUME` and a new snapshot fail alike. | `Wire` lets 16 MiB through, which is more than an epoch has room for. |

## What held

| Probe | Result |
| --- | --- |
| Widening integers, `numeric` and `varchar` as advised, under five kinds of view and an index; also ahead of PostgreSQL under load, and with a sink as the manual says | Equal to PostgreSQL. Moving views to a new source worked too. |
| A renamed column under 12 kinds of view, and a sink | Each snapshot was refused. |
| Changed keys of 14 types with large values; such changes through 8 crashes with asynchronous commits | Equal |
| Two half-applied sources, in a single copy and in continuous backups of this release and 0.6.0, restored onto two nodes and restarted; also upgraded | The rows that were served, and PostgreSQL's after new snapshots |
| Sources of 0.6.0 that were idle, narrower than PostgreSQL's, or lacked a column | They went on after the upgrade and a restart of PostgreSQL, or the advice worked. |
| Named slots, dropped and made again, also under load and in a copy | Only the own slot went. |
| TLS by default, with `ssl_ca`, and with a mode from 0.6.0; unfollowed rows of 30 MB | As the manual says |
| DDL while a backup begins; folders that go, also across a restart | No needless failure, no new beginning, and the advice worked. |

## Leads

- N79's advice frees nothing if no shard has a later base. With 8 shards, a table of 1 MB kept 50 MB under `keep = '1 second'`, and the full folder stayed full.
- While uploads fail, `oldest_time` stays although old objects go. No such point was restored.
- `ALTER BACKUP … RESUME` below a missing folder succeeds, and makes an empty `data` there.
- A column that a snapshot has filled with NULL stays so once it has its name again, and a new view may read it.
- A row over the limit stops its source even if the long column is not followed.
- The advised `ALTER TABLE` gets `2BP01` under a sink, and that error does not give the manual's way.
- Not tried: synchronous standbys (N70), open transactions (N71), pins (N72), failovers (N130 to N132, N135), short disks (N134), silent connections (N66), N35, N42, N44 and S3.
