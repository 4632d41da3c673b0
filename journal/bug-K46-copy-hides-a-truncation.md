# K46: a new copy of a compacted log hid a truncation

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** During a pause a log lost its tail, grew back, was compacted and moved to another broker. The source went on, without an event that had been written below its offset.

**Cause.** A copy dates each leader by its first record that is left. That lay at the source's offset, so the new leader seemed to have begun there, and no gap followed.

**Fix.** Whatever the source has missed in this way was compacted, so it is an ordinary gap that lies before the offset. If the last record read is gone and the next is of a later
leader, `GapRule` now judges that. The earlier guess was that any rule would stop every source whose partition moves. An upsert source still passes, by its deletes' retention.

**Test.** `KafkaLogTest.butEventsMayHaveGoneWithTheLastRecordRead`.

**Cost.** One more needless stop of K47's kind, if a clean change of leader falls exactly at a resting source's offset and compaction removes the record before it. A tester of the fix showed that with a restart of the broker during a full stop, where an upsert source stops too.

**What is left.** Retention leaves no such sign. A log begins at the source's offset, under a later leader. Either a quiet topic has expired and its broker has restarted, or it was truncated,
grew back and was trimmed to just that offset. The broker's answers are the same, and the first happens to every quiet topic. `testing/known-bugs/sources/retention-hides-a-truncation.py` shows it.
