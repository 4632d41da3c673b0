# Testing Parquet files as a source, and COPY

A model that had not written them read the code for counter-examples, and then ran three nodes of 1 GiB, a serving node and MinIO. DuckDB, pyarrow and Spark 4.1.2 wrote the files. It had seen the author's list of open points beforehand.

## What broke

Each fix has a test in `FilesTest`.

| Input | Result | Now |
| --- | --- | --- |
| A sorted year in folders `m=1/d=1` to `m=12/d=31`, under a watermark | 696,960 of 1,051,200 rows were late, since groups were dealt by name and October sorts before February. | Groups that are found together are dealt by time. None is late. |
| A file that is renamed after it was read | It counted twice, and backfills failed for the old name. | It keeps its offsets under the new name, or is refused. |
| A new file with a damaged page after good ones | A live view kept 40,960 of its rows. | It is read through before it is listed. |
| `COPY` with an `s3://` URL | Any user could have a gateway call any endpoint, though only with their own keys. | It takes `pg_create_source` or `pg_create_sink`. |
| Arrow's duration of 5 s, in an `interval` | 1388:53:20 | A number is rejected, as in JSON. |
| Spark's `0001-01-01` in its legacy mode | 30 December 1 BC | The footer's notes choose the calendar. A timestamp's day is taken in UTC, so the writer's zone can still move one before 1900. |
| `EMIT ON WINDOW CLOSE` over ended files in `UNION ALL` with a live source | Nothing closes after the files' last time. | Open, as R130. |

By reading: after `ADD COLUMN`, new files were still judged by the former columns.

## Choices

- **The order of groups.** Sorting names as numbers would not help with Spark's random names, nor with two files that span the same year. Statistics are missing for INT96, text and folders. So the leader reads each group's first slice of the time column, and takes its median. The list stores each group's turn, so replays deal alike. Unsorted groups still have late rows, and so have older files that a later look finds.
- **Moves.** The first fix asked for the same ETag, and failed on MinIO: pyarrow uploads in parts, and a copy gets another ETag. Trusting size and footer alone could drop a different file that is uncompressed and has no statistics. So a small file is known by its bytes, a large one by its version, and a large one that is only alike is refused. The price: a small file with the very bytes and `day=…` folders of a deleted one is taken for it. A look that falls between a copy and the delete still counts both.
- **Damage.** Reading a file through costs a second decoding, on at most two cores of the leader's node, and only once a view may have counted rows. A first backfill does not pay it. A file of a million rows reached a live source after 3.7 s, including the wait for a look. A year that is added to a live source is bound by those two cores, which was not timed. A file that is damaged between that check and its read still leaves the earlier rows counted.
- **R130.** Letting ended files raise their watermark without limit would make every later file late. It needs either a watermark for each view, or a statement by which the user ends the source.

## What held

- Spark's snappy, gzip, zstd and both kinds of LZ4, both versions of pages, its legacy lists and decimals, INT96, and escaped folders: seven ways gave the same 30,000 rows.
- About fifty pairs of an Arrow type and a column: all units of time, zones, decimals of up to 60 digits, unsigned numbers, lists and maps.
- A worker killed during a load and an export: both were exact. The gateway killed: the load left no row, and the export left one file and no `_SUCCESS`. A later `COPY FROM` read such a folder without a complaint, and [now refuses it](../whole-copies.md#exports). A cancelled export left nothing.
- A pause, a rename of the source, and a restore from a continuous backup, which asks for the secret and goes on.
- No key showed in the audit log, `SHOW CREATE`, errors, incidents or lists of sessions. S3 without keys is refused, so the nodes' own are never used.

## Not tried

A full disk, pins, sinks, 200,000 files, a year beside a real topic, and the archive's faster backfill beyond its benchmark.

## Speed

These ran 201836bd6 on 32 AMD EPYC CPUs that ran nothing else, and all answers were right. Each size ran once, and the figures are medians of three warm backfills of 30 million rows.

| Seconds | Kafka | Archive | Files |
| --- | --- | --- | --- |
| 3 nodes | 2.19 | 2.47 | 1.26 |
| 6 nodes | 1.69 | 1.81 | 1.05 |

Both goals are missed: the archive is to be as fast as Kafka, and files twice as fast. Twice the workers gave 1.2 to 1.4 times the rate, but the runs may be too short to tell.

In three pairs of 50 s, archiving added 20% to the main job's CPU time, and its queries' p99 rose from 7.2-10.6 ms to 10.7-14.3. That is too short to show that the archive keeps up.
