# M13: unread sources filled the leader's heap

**Found by.** A tester of the connectors.

**How it showed.** 40,000 partitions in sources that were not being read killed the leader.

**Cause.** It kept 512 samples of every partition's end. Also, every heartbeat of a worker repeated the offset and the mark of each
of its partitions, for each epoch that had not committed.

**Fix.** The samples of a source are bounded by their offsets, and hold nothing else. Workers report no offsets for a source that is
not read, and `EpochSummary` carries them over.

**Test.** `LogEndsTest.aSourceOfManyPartitionsThatIsNotReadKeepsFewSamples` and `SourceReadingTest`.

**Tried in vain.** With the samples alone bounded, the leader still died, with 4.8 million map entries on its heap.
