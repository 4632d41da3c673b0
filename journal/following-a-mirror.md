# Following a mirror

## The problem

After the loss of a region, a restored cluster has totals and offsets, and the other region has a mirror of each topic. The mirror has another topic id, so the source stopped, and the only way on was a new source and new views. Their totals began at what the mirror still had.

Going on at the same offsets is right only if the mirror kept offsets. MirrorMaker 2 does not, and the result of trusting it is silent: events are counted twice or not at all. So the statement needs evidence, and the original Kafka is gone.

## What is compared

| Option | Why not, or why |
| --- | --- |
| The user's word | A mirror that is shifted by one record gives wrong totals with no error. |
| Leader epochs, which the commit has already | A mirror numbers its leaders for itself. |
| The last batch's CRC | Mirrors batch and compress anew. |
| The archive's last records | Not every source has one, and it trails by up to 30 s. |
| A checksum of all records | The mirror has expired most of them, and every event would pay. |
| **A checksum of each partition's last few records** | Chosen. |

A lane hashes the offset, key and value of the last four records of each slice that it cuts, while they are in its window. Short slices add up to at most 19 records, so that a slow partition's print covers more than one. Replays skip this. Times and headers are left out, since mirrors may change them.

The print is one `long` for each partition: 32 bits of checksum, and the low 32 bits of its first offset. A first design had a map of records with a range each, which by count would have added about 7 KB to each commit of the main job's 192 partitions. This adds 1.7 KB. A distance back from the committed offset would have had to be changed whenever a transaction's marker moved that. The low bits need no upkeep.

In a CPU profile of the main job, on one overloaded node at 550,000 events a second, the prints had 2 of 2,925 samples.

It is evidence and not proof. A mirror whose last records are all equal to the original's, at the same offsets, passes whatever lies before them.

Leaving times out, and having one checksum for several records, were both mistakes: see [N90](bugs/N90-mirror-with-other-times.md) and [N87](bugs/N87-quiet-partition-bars-a-mirror.md).

## Which log it is afterwards

The log's identity is in the progress, in the cuts and in the checks of moves. Changing it would have voided the cuts, and made every earlier count one of "another log". So the source keeps its identity, and an option lists the topics that it has followed, with the offsets at which it did. The link to the brokers translates the id.

Two things that a first sketch missed:

- The original's id must then become *another* log. If that cluster comes back, it may have other records after the offsets at which the source left it. Going back is one more `RESUME WITH (mirror …)`.
- The marks are leader epochs of the old topic. Kept, they make a mirror with lower epochs look truncated. The state says how many mirrors it was made under, and drops its marks when the option says more. `LostRegionTest` restarts the first broker to raise its epochs.

## A restore that stays

`--paused` rewrites the catalog of the restore point. It also changes the backup's id, so nodes that disagree on it refuse each other, and no race for the lead decides whether the sources run.
