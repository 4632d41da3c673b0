# Whose records a file has

## The problem

An archive's files were trusted by topic id and offset. A truncated log keeps its id and grows back with other records. `ArchiveHistoriesTest` shows what came of that: the original archives offsets 0 to 20, Kafka loses 10 to 20, and a restored copy counts the new records there. Once retention has passed offset 10, a new view reads the old ones from the archive, and gives another sum with no error. A copy that caught up through the archive mixed the two histories in its live totals.

The writer did notice, by the leader epoch in the last footer, but a restored copy does not write. A new source on the old URL, which is the way on after a truncation, was in the same place.

## Options

| Option | Why not, or why |
| --- | --- |
| Check where a replay goes from the archive over to Kafka | That comes after the records are counted, a rollback can skip it, and a replay that ends in the archive never gets there. |
| Keep in each commit where every leader's records begin, and the same in each file | Exact, but it grows with every change of leader, and says nothing across a mirror. |
| Begin a new chain at each restore | Records would stand twice, and a copy could not read what the original goes on to archive. |
| **Find out how far the files agree with the source, and let no reader past that** | Chosen. |

Files go on from each other, so a match at one offset holds for all before it. The worker that looks after a partition takes the first evidence that applies:

1. The source has written the last file itself. This is the usual case, and costs nothing.
2. The files reach the committed offset, and their last records there give the [checksum](following-a-mirror.md) that the source has committed.
3. The last file and the committed offset have the same leader epoch. This is the case of a copy beside its original.
4. The topic still has the files' last records, and they are equal.

If the source needs files beyond what it has counted, they are also compared with the topic's first records, where it will go over. The leader passes the offsets on to all workers each second. Every read of an archive goes through that one gate, whether for a backfill, compaction, a view that is behind or the source itself. A writer adds only to files that agree, which makes the first kind of evidence sound.

## What it refuses wrongly

If the log begins exactly where another's files end, and the source has read on under a later leader, nothing is left to compare. The leader remembers an earlier match, but only while it leads. So a quiet partition of a restored copy can be refused although it is right. Keeping the offset in the commit record would end that.

After a real difference the records before it are of no use either, once the topic has lost those between. Going on with a chain of its own, as after a mirror, would keep them.

## A mirror's records stand once

What the original had archived beyond the restored offsets was archived again from the mirror, so DuckDB counted it twice. Deleting it was no option: it may be all that is left of records that never reached the mirror. Now the mirror's writer compares keys and values with the old files. As far as they are equal it writes files without rows, whose footers send a reader to the old folder. From the first difference it copies.
