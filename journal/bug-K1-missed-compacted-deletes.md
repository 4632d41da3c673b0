# K1: compacted deletes were missed

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A deleted key stayed, with lag 0 and no gap: without `DESCRIBE_CONFIGS`; in a partition added during a pause; after the
retention was lowered and raised again; and after `RESUME WITH (history = 'available')`.

**Cause.** Each was a guess in the source's favour: a hidden retention was a minute, an unread partition had no keys in the tables, today's
setting had always held, and a resume accepted losses that its trial had not reached.

**Fix.** A hidden retention is 0. A partition is exempt only during the first read of the whole source. The leader commits the latest moment
before which compaction was ever free to remove deletes. A resume accepts only a loss that it records.

**Test.** `KafkaLogTest.soDoesOneInAPartitionThatHadNoRecordBefore` and `soDoesOneWhoseTopicKeepsDeletesForLongerAgain`, and
`KafkaRulesTest.aGapStopsTheReaderIfDeletesWereEverKeptForTooShortATime`. The hidden setting and the resume were checked with their
reproductions only.

**What is left.** Kafka keeps no trace of a removed delete or of earlier settings. So a retention that is lowered and raised again while the
whole cluster is down cannot be noticed, short of stopping at every gap. The guard also still compares wall clocks.
`testing/known-bugs/sources/retention-changed-during-outage-hides-delete.py` shows it: the log and the settings that the source finds
are the same as if only updates had been compacted.

**Cost.** Without `DESCRIBE_CONFIGS`, an upsert source cannot read a compacted topic past its first fetch.
