# K47: a broker's restart stopped sources on compacted topics

**Found by** a tester of [the fix of K46](K46-copy-hides-a-truncation.md).

**How it showed.** During a full stop the broker restarted, and compaction removed only the last record read. An upsert source and one that appends both stopped. Without the restart both went on.

**Cause.** That fix counted a gap wherever a later leader follows a compacted last record. But only a new copy of the log dates its leaders by the records that are left.
A replica that cleans its own log keeps its list of leader epochs, so its word on where ours ends is proof.

**Fix.** `Continuity` now also asks where our epoch begins. There is a gap only if the leader knows no offset of that epoch before ours, which takes a new copy.
The first answer cannot show this: for an epoch before all that it knows, Kafka answers as if it knew it.

**Not chosen.** Trusting only the leader that wrote the next record is sound, but a rolling restart changes the leader twice.
Committing each partition's replicas would find most copies, but not a replaced disk, and 0.4.0 stored none.

**Test.** `KafkaTruncationTest.newLeadersAreNoGapThoughTheLastRecordReadIsCompacted`, which was seen to fail first.

**Cost.** One more request in that case. A copy that still has some record of our epoch is believed again, so K46 has that case back if it all happens in an outage.

**What is left.** A harmless move to a new replica still stops a resting source, if no record of its last leader was left to copy. [The other forms](../gaps.md#k47-has-no-simple-rule) remain too.

**A lead** said that `DeleteRecords` and then a broker's kill had stopped paused sources. On one broker, 24 planned and 180 random histories of writes, pauses, trims and kills stopped none.
It repeated only for a source that appends, whose last record read had been compacted under a later leader. The trim removes the earlier leaders from the broker's list at once,
but the log's new start is saved only once a minute. After the kill the log therefore looks like such a new copy, and gives the same answers as if it had been truncated. So that stop stays too.
