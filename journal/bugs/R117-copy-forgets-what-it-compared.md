# R117: a restored copy forgot that it had compared its archive

Found by reading. Once a partition had expired just up to the end of the original's files, only the leader's memory said that they had matched. After a restart the only copy of the history was refused.

**Fix.** The leader logs what it knows of each archive whenever that changes, which is at most once a second: whether it has begun, and how far its files agree. It logs that before any order lets a reader use it. The catalog would have been the simpler place, but each change there fails the transactions that alter the source.

**Test.** `ArchivedPastTest#aRestoredCopyCatchesUpOverCompactionAndKeepsWhatItHasCompared`.

**Left.** A copy that could never read the store before the records expired has nothing to compare. And after a real difference, the sound files before it are of no use. Both need [a chain of the copy's own](../whose-records.md).
