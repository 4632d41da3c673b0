# Stopping where a log has two readings

Four known issues had the same form: a broker gave the same bytes for something harmless and for a loss, and Tidemark took the harmless reading.
Each had been narrowed once or twice, and each narrowing left an edge. Now Tidemark stops or refuses, and the error has the statement that states the missing fact.

## A missing offset (K45)

Redpanda begins a transaction with an offset that it never serves. Counting those against the transactions that follow could not be made exact, and had only ever met our imitation of Redpanda.

**Chosen.** A missing offset stops a source on any broker. `missing_offsets = 'skip'` passes all of them, and so gives the check up. The count, its search and both ways of recognising Redpanda are gone.

The option skips nothing in a topic that was ever seen compacted, and no batch that has lost some of its records. An upsert source on Redpanda would otherwise lose the check of its deletes too.

**Tests.** `KafkaLogTest.anEventThatKafkaHasLostBeforeATransactionStopsTheSource`, `UnusualBrokersTest` and `GapRuleTest`.

## A new leader without the last record read (K46)

A log that begins at the source's offset under a later leader has either expired, or was truncated, grew back and expired.

| Option | Verdict |
| --- | --- |
| Stop whenever a later leader lacks that record | Every quiet partition would stop at its broker's next restart. |
| Go by the end of the latest unwatched time | That is not stored, and does not say which of the two things happened in it. Each restart of the cluster would stop the quiet partitions. |
| Keep the state in the offset's mark | Readers overwrite marks in each epoch, and a running one never hears of a change. Release 0.5.0 has also used the spare bits. |
| Commit a `LeaderProof` for each partition that needs one | Chosen. |

A proof says up to which leader the log was seen to go on, and whether retention was seen to take the record. A leader counts if it came while the topic was watched, or still has the record.
The reader decides, since it can be faster than the coordinator's first look. It does so at the first answer for its own offset, so that a loss of unread events keeps its own error.

An upsert source passes if compaction took the record and its deletes are still kept. It does not pass retention, which takes a key's last record too.

**What is left.** Two cases give the same input as a quiet topic whose broker restarts, and go on.

- The record had been seen to expire before the outage, and the log then lost its tail, grew back and expired to just that offset again.
- It all happened during the stop for the upgrade from 0.5.0 or earlier, or since a backup of those. They stored no proofs, so the leaders of the first look count.

**Tests.** `KafkaTruncationTest.aNewLeaderAndAnExpiredLastRecordInOneOutageStopTheSource`, `eitherAloneDoesNot` and `inAnOutageOnlyAnUpsertSourcePassesANewLeaderAndACompactedLastRecord`.

## Rows before their keys are compared (K1)

A partition waits at its first gap for [a comparison of keys](comparing-keys.md), and passed later ones on trust while its rows were served.

**Chosen.** The commit that passes such a gap says so, and reads of the source and its views get `57P03` until a comparison has found all keys. That now begins as soon as no reader passes gaps any more, without the rest of 20 times its length.

| Not chosen | Why |
| --- | --- |
| Wait at every gap | A reader that trails the cleaner might never catch up, and its deletes would expire meanwhile. |
| Count the source as behind | Pins wait for relations that are behind, and a paused source would hold all of them up. So it counts as failing, as a view that is ahead of the clocks does. |
| Refuse whenever `keysChecked` is false | It is false for every source of 0.4.0 and earlier, which could then not be read without their brokers. |

**What is left.** A delete that [no comparison shows](comparing-keys.md#what-it-cannot-show) is the same input as an overwritten value.

**Test.** `KafkaLogTest.rowsAreNotServedAfterAGapUntilTheKeysHaveBeenCompared`.

## Another writer after a restored sink (R26)

`RESUME` looked for a successor's positions in other progress topics, by the brokers' list of transactional ids. The brokers forget those.

**Chosen.** The first `RESUME` after a restore reads what follows the sink's last record in each partition (`ForeignRecords`). It allows markers, aborted records and the sink's own open transactions, which a lost cluster leaves behind.
Anything else refuses it, and so does a tail that is gone, a login that may not read it, or a position of 0.4.0. `shared_topic = true` states that others' records are no successor's.

That option does not switch off the check of the positions in the sink's own progress topic, since those prove a successor.

**What is left.** A cluster does not know when it has lost commits, so there is no `RESUME` to refuse. A writer that opens therefore still searches the other progress topics.
Reading the tail at every opening was not chosen: a sink that shares its topic, or follows a dropped one in a partition that it has yet to write, would stop at some later failover.
It is read [only where that search may be incomplete](ending-the-wrong-answers.md#the-second-reading).

**Tests.** `KafkaSliceWriterTest.onlyMarkersAbortedRecordsAndItsOwnOpenTransactionMayFollowASinksLastRecord`, `retentionMayTakeASinksLastRecordAndItsMarkerButNoMore` and `SinkHistoriesTest.norIfAnyOtherRecordFollowsItsOwnUnlessItsTopicIsShared`.
