# K13: Debezium's placeholder took an outdated value

**Found by** a tester of the connectors, and a tester of sources and offsets.

**How it showed.** An update that changed a large value was rejected, or removed by compaction during a pause. The next update
left the value out, and got the one from before.

**Cause.** The stored row was taken for the key's previous record without proof.

**Fix.** A rejected record now reaches its key, and marks the columns that it may have changed (`Doubts`, kept where a deleted key
has its tombstone). A reader notes where compaction has left a hole, up to the log's end at that time, and each epoch commits
these `LogHoles`. Within one, a row from before it gives no values. `PartialUpdates` rejects an update that needs a doubted value,
and the row stays as it was.

**Test.** `unchanged-value-after-rejection.case`, `UpsertSourceTest.aValueIsNotTakenFromBeforeAHoleInTheLog` and `HoleFinderTest`.

**Cost.** After a hole, updates are also rejected whose key lost nothing, since Kafka does not say what it removed. Holes are not
noted during a source's first read, where they are normal, so a cleaning that overtakes that read still goes unnoticed. So does a
rejected record without a readable key.
