# Testing archives, mirrors and paused restores

A model that had not written them read the code for counter-examples, and ran clusters with Kafka, MinIO and DuckDB.

## What broke

| Find | Test |
| --- | --- |
| After a truncation, a restored copy's backfill counted the archive's superseded records, with no error. [Whose records a file has](../whose-records.md) has the fix, which also covers a source that catches up, a takeover and a new source on the old URL. | `ArchiveHistoriesTest` |
| After a mirror, what the original had archived beyond the restored offsets stood twice. DuckDB counted 40 rows for 30 records. | `ArchiveHistoriesTest` |
| A source that only reads an archive looked for expired files only if it had an `archive_keep` itself. So it went on offering what the owner had deleted. | `ArchiveTest` |

## What held

`ArchivedRegionTest` was written as a probe, and passed at once:

- Protobuf, and a partition that is added, through an archive in S3.
- Backfills of a join with an upsert source, a join of two archived sources, closed windows and a window function, with late events. Each equals the view that saw the events come, before and after the loss of the region.
- The manual's drill from a continuous backup, with an upsert source among those that follow the mirror, and the archives' secret taken from the restore.
- The secret is not in `SHOW CREATE`, the audit log or the restored nodes' logs. A wrong one fails a backfill, and is not in its error.

`TeamRightsTest` already refuses `file://` to others than administrators, and `ArchiveTest` has transactions.

## Not tried

A topic that is created again, which gets another folder by its id, and `RESUME WITH (history = 'available')` over a gap that another's archive has, were only read. So was `archive_keep` during a backfill. Not looked at: a view that falls behind into the archive, a second mirror, a restore with `--at`, brokers without topic ids or leader epochs, serving nodes, a node of 1 GiB, a full disk and the three metrics.
