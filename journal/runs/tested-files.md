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

## Longer backfills

A profile of 12 million rows showed why short runs mislead. Each backfill spends its first 0.5 to 0.8 s nearly idle, while its budget grows from 2,000 rows a lane, eightfold at a time. That was two fifths of a backfill from files, which took only a third of Kafka's CPU time. The slow start guards against costly views, and was left alone.

Two costs were cut. Old and new code ran at once on the same CPU, three times, and each figure is a thread's best round.

| Change | ns a row before | After |
| --- | --- | --- |
| The archive's deltas are decoded a page at a time, without the library | 58, 64, 68 | 57, 53, 54 |
| A dictionary's words are checked as text once, and not in each row | 27, 28, 26 | 24, 25, 22 |
| The same in a first read, which checks a second column of text | 33, 36, 31 | 28, 26, 24 |

Each is about 2% of a backfill, which no whole run below could show.

These ran `bin/tidemark bench archive` with both changes, on three CPUs of a machine with a load of 65 to 120. They are all rounds but the first, which warms up. All answers were right, and the live table was never over 0.3 s old.

| Options | Kafka, s | Archive | Files | New files |
| --- | --- | --- | --- | --- |
| `--events 150000000 --nodes 1`, 45 million rows | 7.56, 8.80, 7.52 | 7.86, 7.01, 6.17 | 4.10, 2.88, 2.45 | 4.28, 2.91, 2.79 |
| `--events 60000000 --nodes 1 --engine-cores 1`, 18 million | 10.00, 9.57 | 9.46, 9.61 | 3.62, 3.62 | 3.81, 3.79 |
| `--events 60000000 --nodes 2 --engine-cores 2` | 5.44, 4.12 | 4.98, 5.26 | 2.18, 2.24 | 1.98, 2.49 |

The archive took 0.80 to 1.28 of Kafka's time, and 0.95 in the median. Files were 1.8 to 3.1 times as fast, and 2.6 in the median. So both goals hold in the median, and not in each round. In the first row the broker shared the CPUs, which counts against Kafka. Twice the nodes and CPUs gave Kafka 2.0 times the rate, the archive 1.9 and files 1.6, but those runs were not made in turn. An earlier run of the second row was cut off before its check, and its one warm round took 8.14, 6.94, 2.88 and 3.97 s.

On a quiet machine, [one run](final-figures.md#history) of b78b8770d with `--events 1000000000 --rounds 3 --nodes 3 --engine-cores 12` backfilled 300 million rows, and all answers were right. Its two warm rounds took 8.79 and 8.80 s from Kafka, 9.69 and 10.61 from the archive, 3.06 and 3.56 from files, and 3.70 and 3.78 from new files. So files meet their goal there, and the archive misses its own by 10 to 21%.

**No long backfill shows more than three workers.** The run with `--nodes 6 --engine-cores 24` was cut off after 486 s, before its first figure. One suspect there: each poll of a replay takes all partitions' positions several times, under the lock of `SourceReading`. That was 2% of the CPU time on three CPUs.
