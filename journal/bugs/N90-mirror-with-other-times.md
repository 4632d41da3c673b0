# N90: a mirror's record times moved revenue to another day

**Found by** a tester of release 0.6.0's mirrors.

**How it showed.** A source with a `timestamp_column` followed a mirror under `LogAppendTime`, and a replaced view put all days into one. Once, MirrorMaker 2 had the same offsets by chance, and 100 events counted as 200 after its restart.

**Cause.** The comparison left times out, since mirrors may change them. It also looked at nothing after the source's offset.

**Fix.** The commit has a checksum of each partition's last record's time. A source that reads times, by `timestamp_column` or `key_order`, is refused a mirror with others. If no partition shows a time, as in a backup of 0.6.0, the mirror is [unproven](N87-quiet-partition-bars-a-mirror.md). It also is if the last counted record comes again, with its time, within the next 250,000 offsets of all partitions together.

**Test.** `LostRegionTest.aMirrorNeedsTheTimesThatAreReadAndTheUsersWordForWhatHasExpired`, and `MirroredTailTest`. MirrorMaker 2 itself was not run again.

**Cost.** Such a source cannot follow a mirror that stamps its own times. `RESUME` reads up to 250,000 more records.

**What was rejected.** Following such a mirror and barring only backfills: the events that the source has yet to read have the wrong times too.

**What is left.** A tool that repeats records after the `RESUME`, or further ahead, looks like a producer that sends them twice.
