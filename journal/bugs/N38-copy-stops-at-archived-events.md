# N38: a restored copy stopped at events that were archived

Found by a model that tested release 0.6.0's history. Compaction had removed events since the backup. The copy stopped, and after its advice the live view had 101 where a new one had 2,001.

**Cause.** Only replays asked the archive at a gap. And files were [compared](../whose-records.md) only up to what the source had counted or retention had removed, so no reader had the right to those beyond.

**Fix.** A live reader asks the archive wherever it would otherwise stop, so no other commit waits for the store. For a source that is not paused, on a topic that may be compacted, the files are compared with the topic up to their end. Doing that for every source was the first idea. But an agreement is never taken back, and a paused copy may see its topic truncated afterwards.

**Test.** `ArchivedPastTest#aRestoredCopyCatchesUpOverCompactionAndKeepsWhatItHasCompared`.

**Left.** On a topic that is no longer compacted, the copy still stops. Setting `cleanup.policy` back lets it go on.
