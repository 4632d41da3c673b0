# Parquet files as a source

## The problem

A year of history in a lake could not be read. A source must be a log: offsets that commit with an epoch, and the same rows at the same offsets for every later backfill. A folder is none. Files come late, out of order and half written, and they change and go.

## Where the list of files lives

| Option | Why not, or why |
| --- | --- |
| No list: files in the order of their times, and a mark | An upload's time is that of its start, and `cp -p` keeps old ones, so files would be missed. A file that has gone could not be named. |
| In each commit record | 10,000 files would be half a megabyte, twelve times a second. |
| Manifests in the bucket | A source should need no right to write. |
| Beside the catalog in the coordinators' state, with each epoch's orders naming the next files | The cheapest when files keep coming. But both kinds of backup would need a new part, and a gateway, which makes the manual one, has only the epoch and the catalog. |
| **In the source's definition** | Chosen. Backups, restores, workers and `DROP` all have it with no further code. |

Only the last was built. Its price is a new version of the catalog, with the whole packed list, for each look that finds something: at most one in 4 s, and one for each new view. That suits history, and not a trickle into a folder of 100,000 files. The fourth option is the way on if that is needed.

A file is in the log once the catalog lists it. So the log's end is always known, and a store that is away holds no other source back. A new view waits for a look that began after it did.

Groups of rows are dealt to 64 partitions, each to the shortest, so one large file keeps all workers busy.

## Which file is the same file

Size and footer alone miss a changed value that leaves the statistics as they were. A checksum of all bytes would have the leader read every column of every file. So a file is known by the store's version: its ETag, or its time of modification. Up to 256 KiB it is fetched whole anyway, and is known by its contents, so that it can be put back in any way.

The first design stopped the source at a bad file, which needed a `RESUME` and raced with the next look. Now its partition waits, and goes on by itself once the file is mended. A file that goes or changes before any view has counted it is struck off, and its offsets hold nothing. Otherwise a first view that failed at a damaged file could never have been tried again.

## Files that repeat others

The first version counted every new name. A compaction, a copy, and a rename whose look fell between its copy and its delete all counted twice, in silence. A skipped file was only passed over by the readers, so once it was wanted again, backfills had it and live views did not.

| Option | Why not, or why |
| --- | --- |
| Any file that goes stops the source and marks its views, until the user says why | Simple and sound, but each lifecycle rule would fail all reads, and a file that goes is to stop none. |
| Keep hashes of a few rows of each file, and refuse a new file that has one | It would catch a compaction before it is counted. But equal rows are ordinary in narrow tables, a rewrite that filters can drop just those rows, and a first backfill would decode everything twice. It is a guess both ways. |
| Compare numbers of rows | A rewrite may drop rows, or add new ones. |
| **Ask, unless the footers prove that the files share no row** | Chosen. The list keeps each file's least and greatest value in up to six columns, and its folders' values. Disjoint ranges are a proof, and files that expire by age nearly always have them. |

Only the last was built. A new file is refused if it is like a listed one, or if its ranges meet those of one that has left. A file that leaves while its ranges meet a listed one's marks the views, in the same record of the log. The ranges are those of the source's own columns, since a rewrite may give another column, such as its time of loading, new values. Putting an original back does not let its refused rewrite in.

Skipping is now a fact of the list, which readers alone go by. A skipped file's offsets are empty for good, the views that may have its rows are marked, and if it is wanted again it gets new offsets. The entry keeps a bound of those views' ids, so that one whose mark was accepted is marked again then. That also covers a file that breaks between its check and its read: its partition waits, and skipping it marks whoever has a part.

That left the time between a compaction's write and its first delete, which [a later design](compacted-files.md) covers.

DuckDB and pyarrow write no checksums of pages by default. Numbers are now held to their footer's bounds, and flat columns to its count of NULLs. A changed low bit or letter still passes. A checksum of our own, taken when a new file is read through, would show only what rots later without a change of the store's version. It would need an entry for each column of each group in the catalog, and was not built.

## Which columns are read

A row counts for all views or for none, so a value that does not fit must reject it even in a column that nobody uses. The first read therefore also decodes each column that could have one. The types rule that out for most, and the footer's least and greatest value for narrower integers and for times. Text stays, since it may hold a NUL. A backfill reads only what it wants wherever the source knows that it rejected nothing.

## Decoding

The library parses footers and headers, and decodes the delta and split encodings. Plain values, dictionaries and levels have loops of their own, since its readers give a value a call, which [the archive](archive-files.md#reading) had to give up too. Strings are slices of their page until a lane copies them. Nested values become JSON, so they follow the rules of JSON's fields, and are many times slower than flat ones.

Threads that may block decode a few slices ahead of the lanes, so the epochs' budgets pace them too.

The first version held a whole page of each column, on the guess that pages have about 1 MB. DuckDB's have up to 100 MB. Plain pages of over 4 MiB are now streamed. Snappy's library cannot do that, but its compressor packs each 64 KiB alone, so it is enough to find where those end. A node of 1 GiB read a file of 1.15 GB that was one group in 12 s. Large pages in LZ4 or the delta encodings are still held whole, and refused beyond three eighths of the heap.

Nobody knows a page's size before coming to it. A reader that finds no room gives all of its own back and starts again later, and only the oldest may overdraw, so none waits for another while it holds memory.

## Speed

`bin/tidemark bench archive --events 100000000 --nodes 1` backfills 30 million orders in turns, on four cores of a machine with a load of 40. DuckDB wrote the files, with its defaults. These are all four rounds.

| From | Seconds | CPU seconds |
| --- | --- | --- |
| Kafka | 4.3 to 5.3 | 11.8 to 14.6 |
| Files that the source has read before | 1.7 to 2.0 | 3.8 to 5.3 |
| New files | 1.6 to 1.9 | 3.8 to 4.5 |

A live table was never over 0.2 s old. In a profile the decoding took as long as the view's own grouping, and its largest parts were Snappy and the check of text. So even free decoding would only double the rate.

A lane could read 400,000 rows in an epoch, which is 5 million a second, or twice what it makes of Kafka's. That ceiling is now what 100 ms pay for, if that is more, and so stays as it was for rows of over 250 ns. The table was measured with a fixed ceiling of 1.2 million, and the gain of that step alone was not.

20,000 files of 100 rows took 5.8 s for a first view and 3.0 s for the next, on one node.

## COPY

A load uses the same reader on the gateway: 2 million rows in those small files took 6.8 s, and their export 1.8 s. An export uses the library's writer with dictionaries and zstd, which every reader takes.

Parquet has no decimal without a scale, and a sum has none. Text would be exact, but nobody could add it up. A scale for each file would have DuckDB round the later files to the first one's. So the first group's greatest scale holds for the whole export, and a value that it would change fails the statement.
