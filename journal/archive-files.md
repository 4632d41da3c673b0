# The archive's files

## The problem

The archive had three targets: a quarter more CPU time for the main job at most, no more bytes than Kafka, and a backfill as fast as Kafka's. The files had to open in DuckDB, and no damage could be allowed to change an answer.

All figures are from four cores of a machine with a load of 50, so only those of one row compare. They come from `bin/tidemark bench archive --events 50000000 --nodes 1`, which backfills 15 million orders from an LZ4 topic and from a folder in turns. The first row had 9 million.

## The library

Apache's `parquet-hadoop` writes the footer, the page headers and the indexes, and encodes the numbers. Its constructors of seven arguments do not compile without Hadoop, since one overload names a class of it. That of eight does. Hardwood was not tried: it has no writer, so the archive would have had two libraries.

## Reading

| Step | CPU ns an event: archive, Kafka | Seconds: archive, Kafka |
| --- | --- | --- |
| The library's reader of single values, and whole groups repacked as batches ahead of the lanes (761c93816) | 864, 420 | 3.0, 1.9 |
| Columns in arrays (da4f46017) | 703, 449 | 4.0, 2.7 |
| Groups unpacked by the lanes as they read (868daaec8) | 501 to 573, 365 to 401 | 2.8 to 3.3, 2.5 |
| LZ4 for an LZ4 topic (46ad0619f) | 475 to 521, 408 to 443 | 2.9 to 3.2, 2.5 to 2.8 |

The first guess was that repacking off the lanes would be free while cores were spare. It wrote 137 bytes an event to fresh memory and read them back cold, and the buffers held a sixth as many events. Now a batch is only a header, with a stream that turns columns into Kafka's records straight in the lane's window.

**That missed the target by 4 to 28%,** until [the values were taken as they lie](#values-as-they-lie). What is left is that turning, about 55 ns an event, which Kafka's batches do not need. Decoders could take a page's values as they lie, but that would be a second path through the code that judges events. Kafka's figure leaves out the broker's own CPU time.

## The codec

One thread, on the main job's 137 bytes of JSON an event, in pages of 256 KiB:

| Codec | Bytes | ns to compress | ns to decompress |
| --- | --- | --- | --- |
| zstd 1 | 21.3 | 288 | 84 |
| zstd -1 | 32.2 | 282 | 86 |
| zstd -4 | 41.1 | 201 | 69 |
| LZ4 | 37.9 | 166 | 31 |

The negative levels of zstd, which were the first idea, lose the bytes and gain little. Pages of 1 MiB were no smaller. A whole order takes 26.2 bytes with zstd, 45.0 with LZ4, and 54.8 in Kafka with LZ4.

No one codec suits all topics: LZ4 would be larger than a zstd topic, and zstd reads slower than an LZ4 topic. So a file follows its first record's batch. Storage for a year may matter more than a backfill's speed, so `archive_compression` overrides that.

## Writing

The main job ran on one node at 400,000 events a second with `--archive folder`, and the threads' CPU time was read over 60 s.

| Step | The archive's threads | Fetching, of which about half is the archive's | The whole node |
| --- | --- | --- | --- |
| Columns in arrays, LZ4 | 14.5 s | 6.3 s | 62.7 s |
| Keys, headers and `too_large` padded with nulls in bulk | 14.1 s | 6.5 s | 64.3 s |

The second step's gain is within the noise of one run each. An event took 37.3 bytes, against 51.4 in Kafka.

That is about 0.72 µs an event, or 37% on top of that node, which had no replicas to feed. **So the quarter is probably missed,** though three nodes at the full load are yet to be measured. The floor is LZ4's 200 ns to unpack and pack again. The second fetch costs about 130 ns. The rest is walking the records twice, four copies of each byte, and the file system. Taking a slice's values as one run, as the JSON decoder does, is the next step.

## Where the rest goes

A CPU profile of `bench archive --events 40000000 --nodes 1` gave the writer's threads 490 ns an order: 44% packing with LZ4, 13% unpacking Kafka's batches, 9% the store, and no other method over 5%. The reader's own part was 99 ns: a third unpacking, which Kafka's batches need too, and a third turning columns into records. Its warm rounds took -2, 8 and 13% more CPU time than Kafka's.

These were tried on one thread, with 300,000 orders in memory. Each figure is the best of 25 rounds, and the ranges are over two to five processes.

| Change | Writing, ns | Reading, ns | Bytes |
| --- | --- | --- | --- |
| None | 297 to 318 | 78 to 82 | 40.6 |
| Levels of one run filled at once, and a page's bounds found in one loop | 305 to 394 | 77 to 97 | 40.6 |
| Those, and varints without a loop (the commit "Try varints without a loop") | 300 to 309 | 83 to 86 | 40.6 |
| The second row, and pages of 60 KiB | 315 to 316 | 89 | 42.9 |
| LZ4's acceleration 3 | 306 to 322 | 76 | 43.2 |

None gains enough to keep. Both targets need a larger step: not packing again what Kafka has packed, which Parquet forbids, or decoders that take a page's values as they lie.

## Values as they lie

A later profile had the lanes at 66 ns an event for the archive, against 37 for unpacking Kafka's batches, and 30 more for fetching those. The values of a page lie end to end. So one copy now brings a run of them into the lane's window, and their lengths give the `ValueRun` that the decoders already take. The code that judges a run is shared. Records with headers, and all of a group after one that is not plain, still go the long way.

| `bench archive --nodes 1` | Archive against Kafka: seconds | CPU seconds |
| --- | --- | --- |
| Before, 12 million orders, nine warm rounds | -15 to +54% | -9 to +51% |
| After, 30 million, four rounds | -17, -16, -13 and +4% | -6, -14, -7 and +6% |

The same change spares both a verdict for each record, which was 6% of the lanes' time.

Kafka's LZ4 blocks cannot become pages, since records' headers lie between the values. Rewriting their sequences without those, or a compressor that knows the previous record, would save at most 80 of the writer's 360 ns by estimate, and the second would be larger than Kafka. Neither was built.

## Damage

Parquet's own checksums cover pages, but neither their headers nor the footer, which says where the chain goes on. So the footer has a CRC-32C of each group's whole range, and a seal over itself and the indexes, which is patched in last. It also has the file's own name, so a file from another place is refused. `ArchiveFileTest` flips a bit in every byte of a file, and cuts it at every length.
