# K46: a new copy of a compacted log hid a truncation

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** During a pause a log lost its tail, grew back, was compacted and moved to another broker. The source went on, without an event that had been written below its offset.

**Cause.** A copy dates each leader by its first record that is left. That lay at the source's offset, so the new leader seemed to have begun there, and no gap followed.

**Fix.** Whatever the source has missed in this way was compacted, so it is an ordinary gap that lies before the offset. If the last record read is gone and the next is of a later
leader, `GapRule` now judges that. The earlier guess was that any rule would stop every source whose partition moves. An upsert source still passes, by its deletes' retention.

**Test.** `KafkaTruncationTest.butEventsMayHaveGoneWithTheLastRecordRead`.

**Cost.** That rule also stopped sources after a broker's plain restart, and [was narrowed](K47-new-leader-stops-a-source.md).

**Second fix.** Retention still hid a truncation in a pause. The leader had seen that truncation, since it asks each new Kafka leader where the source's epoch ends. But it forgot the answer.
It now commits it, as a bit of the offset's mark. A reader with such a mark goes on only if it finds the last record read again, as after the return of the replica that had it.
A stop for good was not chosen, since it would rule out that repair. The tests are `aTruncationInAPauseIsRememberedWhenRetentionHasRemovedItsTraces` and
`soIsOneThatACopyOfTheCompactedLogDoesNotShow`. Both were seen to fail first, the second only by the stop's reason. The first fix's test now has an outage in place of its pause.

**What is left.** Nobody asks during an outage. Afterwards each pair below gives the same records and the same answers to `OffsetForLeaderEpoch`. The source has read offsets 0 and 1 from leader 0.

| The log | Harmless | A loss |
| --- | --- | --- |
| It begins at 2, under leader 1. | A quiet topic has expired, and its broker has restarted. | Leader 1 wrote offset 1 anew, and retention trimmed to just 2. Kafka then moves that leader's start to 2. |
| It has 0 from leader 0, and 2 from leader 1. Leader 2 says that epoch 0 ends at 2. | The brokers restarted in turn, and compaction removed offset 1. | Leader 1 wrote offset 1 anew, compaction removed that, and leader 2 is a later copy. |

The broker's id does not tell a copy either, since a replaced disk keeps it. `testing/known-bugs/sources/retention-hides-a-truncation.py` shows the first row.
