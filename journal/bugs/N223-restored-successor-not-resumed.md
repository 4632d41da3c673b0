# N223: a restored sink took its predecessor for a successor

**Found by** the tester of this round's changes to sinks.

**How it showed.** After a handover and a restore, `RESUME` got `55000` for the old sink's records, in any partition that the new one had not written yet.

**Cause.** `ForeignRecords` searched such a partition from its start.

**Fix.** A sink without a snapshot notes once, in the progress topic, where its topic ended when it began. The search starts there. This needs no list of predecessors, and also covers the same search after an idle week. A sink that was stopped before any slice had opened has no note, and is still asked for `shared_topic`.

**The other way round.** The tester had left a backup from the middle of a handover untried. It restores the old sink, whose unsent changes the new one may have sent since, under epochs from before the backup. With `shared_topic`, `RESUME` let them go out twice. The simulation showed that only with the new sink's positions set back, as if it had sent just a part. Now an unknown sink counts as a successor from the restored one's last sent epoch on.

**Test.** `KafkaSliceWriterTest.whatATopicHadBeforeASinkWithoutASnapshotBeganDoesNotFollowIt`, and `SinkSuccessorsTest.aBackupFromTheMiddleOfAHandoverRepeatsNothing`.

**Cost.** One more Kafka transaction at such a sink's start, and its first `RESUME` after a restore reads the whole progress topic.
