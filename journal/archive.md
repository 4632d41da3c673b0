# The archive

## The problem

A backfill could read only what Kafka had, and Marrowgate keeps a day. Correcting last month's formula took a seam made by hand, and when retention passed the seam, revenue came out short with no error.

## Who writes, and when

| Option | Why not, or why |
| --- | --- |
| The lanes, as they read | Each rollback would have to take files back, and each partition would hold a buffer until its file is due: 1 GB for 64 partitions. |
| A sink's outbox | Every event would be written three more times. |
| **A second reader behind the committed offsets** | Chosen. |

The second reader takes one partition at a time, from the archive's end to the committed offset, makes one file and forgets it. Between files the records wait in Kafka. So memory goes by threads and not by partitions, and a crash loses nothing. It costs a second fetch.

The leader sends the committed offsets once a second, in a message of its own. Epochs know nothing of it. The threads have the lanes' priority: at that of bulk work, an overload would starve the archive just when retention comes close.

## Which files count

The first plan was a backup's: one file for each worker and round, and numbered manifests. That makes fewer objects. But a worker that dies between its file and the manifest leaves an orphan, and DuckDB, which lists the folder, counts those records twice until a collector comes.

So each partition is a **chain**. A file is named by the offset at which the one before ends, and is created with `If-None-Match`. Of two writers one wins, and the other goes on from the winner's end. There are no orphans, no manifests and no fencing between workers, and the name of a missing file is known. Each footer has what the chain comes to so far (its bytes, its last hole), so the last file says all.

The price is an object for each partition and 30 s: 553,000 a day for the main job. A quiet partition's files are tiny, and nothing merges them yet. After a quiet time four files may follow at 2 s, so that a first try does not wait half a minute.

Listings only go forwards, so finding the file of an offset halves the offsets: under 40 calls among 100,000 files. Names that count down would need one call, but nobody could read them.

## How a backfill reads it

Reading the archive first and then Kafka was the plan. It would make every backfill depend on the store, also those that Kafka could serve. So a reader asks Kafka, and turns to the archive when that says "out of range" or, in a replay, shows a gap from compaction. It returns as soon as Kafka has the next record. A race with retention is the same case, and needs no code.

The archive's records enter the partition's buffer as batches, below the code that slices, judges and decodes. Rejections, lateness, added columns and limits therefore cannot differ. The live reader has the same fallback, so a restored copy catches up through events that Kafka has lost.

## What the leader believes

`History` says what is gone, and a watermark's record of late events is cut for good by that. A stale report must therefore never say "gone". If the topic starts after the archive's reported end, the partition is *unsure*, until a worker has looked at the store after hearing of that start. An unsure partition makes a build wait, and cuts nothing.

The reports live in the leader's memory, and not in the commit record, which they would enlarge by two numbers a partition. So a last file that is lost along with a change of leader shows only as a hole.

## Holes

An archive that retention has overtaken could stop, or go on. Stopping loses more with every hour until somebody comes. It goes on, the footer records the hole, and the state is not `running` until `RESUME ARCHIVE` accepts it.

## Mirrors

A first design had one chain for a log, whatever topic it came from. That gives wrong answers: the original has archived up to 1,000, the copy goes over to the mirror at 900, and the mirror's records from there are others. Each topic now has its own chains, and the earlier one counts only up to where the source left it. `ArchiveFaultsTest` has that case. [Whose records a file has](whose-records.md) says how the records between come to stand only once.
