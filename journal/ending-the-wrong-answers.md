# Ending the list of wrong answers

Release 0.5.0 listed 28 ways to get a wrong or outdated answer. Several rounds of fixes had narrowed them and closed almost none: each fix added a guess about the input, and the next test found its edge.
So the guesses went. A row ends in one of these ways, and in no other:

| End | Meaning |
| --- | --- |
| Right | The answer is now right, or the read gets a retryable error. |
| Stop | With default settings, the source or sink stops and names the statement that states the missing fact. |
| Mark | The state is [marked by its definition](marking-by-definition.md), and its reads fail until it is rebuilt or accepted. |
| Same input | Two situations give Tidemark the very same input. [The guarantees](../docs/guarantees.md#what-is-not-covered) say which reading it takes, and a test names both. |
| Was right | The answer kept the promises all along. |

The designs have their own pages: [arrival](sources-meet-by-arrival.md), [old state](marking-by-definition.md), [values with two readings](values-with-two-readings.md), [keys](one-partition-for-each-key.md), [renames](renames-across-messages.md) and [gaps](stops-at-gaps.md).

| Row | Case | End | Test |
| --- | --- | --- | --- |
| L4 | All disks return from copies | Same input as a restart | `OldDisksTest.copiesOfAllDisksAreServedAsTheClusterThatStoppedThere` |
| O5 | Flattened repeats without a position, where a header or field shows Debezium | Stop | `two-readings-flattened.case` |
| | A shared position, where MongoDB's connector names its run | Right, or the row is unknown | `debezium-run-tells-a-replay.case` |
| | A key that 0.3.0 or earlier read last | Mark | `SourceBugsTest` |
| | With no such sign. A snapshot's row, a shared position, a bare tombstone, a blocking snapshot. | Same input as a new change | `same-input-repeats.case` |
| K40 | A null array or a default without a schema | Stop, and mark | `two-readings-without-a-schema.case`, `two-readings-in-appended-changes.case`, `SourceBugsTest` |
| | A null array whose schema names the origin's type | Stop | `array-whose-schema-names-its-origin.case` |
| | The same in a row with no sign of Debezium, or in a `text` or `text[]` | Same input as that value | `same-input-flattened.case`, `same-input-arrays.case` |
| R104 | A string for a document or for bytes | Stop, and mark | `two-readings-documents.case`, `two-readings-bytes.case`, `SourceBugsTest` |
| | A scalar's text, with no sign of Debezium, in a source that only appends | Same input as a string | `same-input-flattened.case` |
| O23 | A copied record | Same input as a repeat | `same-input-repeats.case` |
| K41, R101 | MongoDB's flattened ids and partial updates, where a header or field shows it | Stop | `two-readings-flattened.case` |
| | With no such sign | Same input as any producer's upserts | `same-input-flattened.case` |
| K1 | Rows are served before their keys are compared | Right (`57P03`), and mark | `KafkaLogTest.rowsAreNotServedAfterAGapUntilTheKeysHaveBeenCompared`, `SourceBugsTest` |
| | A delete that no comparison shows | Same input as an overwritten value | `KeyComparisonTest.aDeleteInAnotherPartitionThanItsRowLeavesWhatAnOverwrittenValueDoes` |
| K45 | A lost record passes for a fence | Stop | `KafkaLogTest.anEventThatKafkaHasLostBeforeATransactionStopsTheSource`, `UnusualBrokersTest` |
| K46 | Retention hides a truncation | Stop | `KafkaTruncationTest.aNewLeaderAndAnExpiredLastRecordInOneOutageStopTheSource` |
| | The last record had expired before, or 0.5.0 ran last | Same input as a quiet topic | `KafkaTruncationTest.eitherAloneDoesNot`, `LeaderWatchTest` |
| K12 | A fast clock keeps a key's old row | Stop, and mark | `KeyOrderTest.timesOrderABacklogOnlyOnceTheyAreSaidToBeRight`, `SourceBugsTest` |
| R97 | A tie of times | Stop, and mark. Under `key_order` the row is unknown. | `KeyOrderTest.theOptionCanComeFirstAndDecidesNoTie` |
| R94 | A source runs ahead | Right | `SourcesInStepTest.aBacklogIsReadInStepAndNoReadIsRefused` |
| | A partition does | Was right: Kafka has no order between them | `PartitionOrderTest` |
| R111 | A held source's partner runs ahead | Right | `SourcesInStepTest.salesDoNotRunAheadOfDeliveriesThatWaitForABurst` |
| F3 | Older upserts stay unmarked. The subject is missing or forbidden. | Mark. The record waits. | `alias-of-an-added-column-marks-older-upserts.case`, `AvroDecoderTest.withoutItsSubjectARecordWaitsIfARenameCouldFillAColumn` |
| | No rename shows yet | Was right, and is marked once one does | `event-counted-before-its-rename.case` |
| K42 | A producer changes its unit or encoding first | Was right: the source states it | `same-input-stated-readings.case` |
| K52 | What 0.4.0 misread | Mark | `SourceBugsTest`, `WidenedColumnsTest`, `StoredStateTest` |
| R35 | An old backup forgets a stop. Release 0.1.0 missed a delete. | Mark | `SourceBugsTest`, `StoredDefectsTest`, `StoredStateTest` |
| R108 | A time from a text that names a changed zone | Mark | `SourceBugsTest`, `StoredStateTest` |
| R34 | A plain view keeps the wrong overload | Mark | `OutdatedPlansTest.aPlainViewIsMarkedIfTheOverloadThatFitsHasBeenReplacedSince` |
| R33 | Sums that 0.3.0 spoiled | Mark | `StoredLongGroupsTest`, `UpgradeTest.sumsByLongKeysAreMarkedOnlyIfTheThirdReleaseMayHaveRunThem` |
| L21 | All replicas are from a twin cluster of 0.1.0 | Same input as a cluster that wrote those rows | `StrayFoldersTest.replicasThatAllAgreeAndFitTheLogAreServedWhoeverWroteThem` |
| R96 | A renamed message hides a renamed field | Stop, and mark | `protobuf-message-renamed-beside-its-old-name.case`, `SourceBugsTest` |
| R14 | A Protobuf number is used again | Was right: the number is the field | `same-input-stated-readings.case` |
| R22 | Damage in a backup is found late | Was right: a restore is exact or names the object | `BackupSimulationTest.damageGivesAnOlderEpochOrNamesTheObject` |
| R28 | Ties of `row_number` | [Right](bugs/R28-subquery-changes-ties.md), and mark | `row-number-ties.case` |
| R18 | Records were lost under 0.4.0 | Mark. The sink waits. | `StoredFeaturesTest`, `UpgradeTest.aSinkKeepsItsMarkThroughAReplacementOfItsInput` |
| | Kafka lost a dropped sink's marker | Was right: a successor that runs says so | `LostMarkersTest.aSuccessorWaitsAndSaysSoBehindASinkOfRelease040ThatIsGone`, `aSinkThatFailsWhileItWritesAnothersCommitMarkerStopsAtItsNextOpening` |
| R26 | A restored sink misses its successor | Stop | `SinkHistoriesTest.norIfAnyOtherRecordFollowsItsOwnUnlessItsTopicIsShared` |
| | The same after lost commits | Stop | `KafkaSliceWriterTest.aSinkThatTheBrokersHaveForgotten…`, `aSinkStopsBehindOneWhoseProgressTopicItCannotRead…` |
| | A second restore refuses a sound sink | No wrong answer. It is among the needless refusals. | Its reproduction, which still fails |

## Why no default covers the same inputs

A stop there would hit ordinary input: every plain upsert that sets a value back, each crash of Debezium, each compacted topic that a source trails, each restart of a cluster or of a quiet partition's broker.
So users get [a checklist](../docs/guarantees.md#a-checklist-for-kafka-and-debezium) of the settings that keep the second situation from arising.

## The second reading

A model that had written none of this tried to tell each pair apart, by reading the code, the tests and Debezium's source. It asked three things: does anything in the input differ, could a stop cover the case
without hitting producers with default settings, and does a test feed that input and name both situations? Kafka's behaviour is from its memory and from the tests with real brokers. No real Debezium was run for it.

### Moves that it refused

| Case | Why the move failed | Now |
| --- | --- | --- |
| K40: a default without a schema, in a source that only appends | The header or an added field shows Debezium, and the default converter sends schemas. So a stop was owed. The same held for a whole change event in a column `after`. | Stop (`HiddenDefaults`). It also hits an outbox's events without schemas, which keep the header and need no more than the option. |
| K40: `null` for `text[]`, where the schema has `__debezium.source.column.type` | That parameter names the origin's type, and was not read. | Stop |
| O5: A, B, A, B at one position, from MongoDB | Since Debezium 3.4 each record has the header `__debezium.context.runId`, which changes at each start. So it shows where the replay begins. | The run replaces the guess of 100 ms. It takes 4 bytes of each such row. |
| O5: a key that 0.3.0 or earlier read last | The topic may still have the earlier changes. Nor did the guarantees name the case, or any test. | Mark, on every upsert source that old |
| R26 after lost commits | Tidemark can tell when its search for a successor is incomplete. With default settings every sink has the same progress topic, so no search fails. | Stop (`HiddenSuccessors`), unless `shared_topic` is set |

**Cost.** A source that only appends now searches its JSON for two underscores, unless it accepts defaults. Timed alone, that takes 2.4 to 2.7 ns for an event of 101 bytes, beside some 53 ns to decode a plain one. The full load was not run with it.

**R26.** Brokers forget the transactional ids that have been idle longest. While they know one of the sink's own, they therefore know any successor's, and its name leads to its position.
So a writer looks at the topic's tail, as the `RESUME` after a restore does, only if they know none, or if a listed sink's progress topic cannot be read. To look at every opening would have stopped sinks at ordinary failovers.
The look comes before the writer's fence, since that makes the id known again, and a second try would pass. A position of 0.4.0 has no offsets to look from, but that sink is marked.
It was also run on a real node that went back to a copy of its folder, with brokers that forget after 15 s: the sink stopped, the error's statements resumed it, and a sink that was only idle went on.

**A wrong guess.** The run's id was first believed for every database. But the client of MySQL's binary log reconnects by itself, and can then read a transaction again within one run. So it counts only for MongoDB, which resumes at a token.

### Moves that stand

| Case | What was tried | A stop would hit |
| --- | --- | --- |
| L4 | A sink's or a backup's position can be ahead. They then stop and say so, but cannot be waited for before the first read, and no disk has the newer state. | Each restart |
| L21 | The log has no rows. The test now asserts that all six disks have the same bytes in both situations. | Each upgrade of such a cluster |
| O5: A, B, A with no sign; K41; R101; K40 with no sign | A schema can have names such as `io.debezium.time.Date`. They travel with the rows of any job downstream, and say nothing of which situation holds. | Every plain upsert topic |
| O5: a shared position elsewhere | The run's id, as above | Transactions that set a value back |
| O5: a snapshot's row after a later change | Its time can be Debezium's clock, and its position has no order. | Snapshots beside a slower clock |
| O5: a bare tombstone | Debezium's follows its delete, but a retried batch can begin there, with the headers that a copy has too. | Each such retry, and deletes sent by hand |
| O5: a blocking snapshot | A lower LSN and an earlier time also fit a transaction that committed while the snapshot began. | Any snapshot of a busy table |
| O23 | A replay has another `ts_ms` and run, but a producer's retry has the very bytes of a copy. | Each retry |
| K40: `null` for `text[]` | Debezium gives `inet[]`, `citext[]` and arrays of ranges the schema of `text[]`, and only that one a placeholder. The stored array's size decides nothing. No test had fed this, and one does now. | `SET tags = NULL` under Debezium's defaults |
| K40: `null` in a `text` whose origin is an array | The first array that shows stops the source. It has a test with Debezium's sign now. | Most updates |
| R104: `"12"` in a source that only appends | Nothing is left without a header or a field. The guarantees had not named it, and do now. | Postcodes and ids in documents |
| K1 | A topic's settings have no version. The test feeds a delete in another partition, and only names other key bytes and retention. | Each compacted topic that a source trails |
| K46: the last record had expired before | A new leader's history of epochs begins at the log's start in both. Its list of producers could show recent writes, but only idempotent ones, for a day. | Each quiet partition whose broker restarts unwatched |
| K46: since 0.5.0 last ran | That release stored only the last record's leader. No test had fed this, and one does now. | Each quiet partition that ever changed its leader |
| F3: a proxy hides the subject | It gives the registry's own 404. What is left is a record whose fields all have columns, which has a test now. | Old records in any mirrored topic, which has no subject |

Once `'accept'`, `key_order`, `missing_offsets` or `shared_topic` is set, the user has stated the fact, and the default was a stop. The guarantees now name all four.

### Answers that were right

| Case | Verdict |
| --- | --- |
| R94's partitions, F3 before a rename, K42, R14, R22 | Their tests show it. |
| K46: an upsert source's last record was compacted | Whatever compaction took has a later record or a delete that is still kept, so the rows are right. |
| R18: a mender fails and never runs again | No promise is broken, but "right" says too much: consumers lack records of a dropped sink, because Kafka lost a marker that it had acknowledged. That was never covered. The tests show that a sink which runs waits or stops. |

No other case of the 28 rows was dropped. L21's single stray folder, which stops the cluster, is a refusal, and [the page on older releases](../releases/older-sources.md#clusters-that-010-created) has it.
