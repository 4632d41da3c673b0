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
| | With no such sign. A snapshot's row, a shared position, a bare tombstone, a blocking snapshot. | Same input as a new change | `same-input-repeats.case` |
| K40 | A null array or a default without a schema | Stop, and mark | `two-readings-without-a-schema.case`, `SourceBugsTest` |
| | The same in a row with no sign of Debezium, or in a text column | Same input as that value | `same-input-flattened.case` |
| R104 | A string for a document or for bytes | Stop, and mark | `two-readings-documents.case`, `two-readings-bytes.case`, `SourceBugsTest` |
| | A scalar's text, with no sign of Debezium, in a source that only appends | Same input as a string | `same-input-flattened.case` |
| O23 | A copied record | Same input as a repeat | `same-input-repeats.case` |
| K41, R101 | MongoDB's flattened ids and partial updates, where a header or field shows it | Stop | `two-readings-flattened.case` |
| | With no such sign | Same input as any producer's upserts | `same-input-flattened.case` |
| K1 | Rows are served before their keys are compared | Right (`57P03`), and mark | `KafkaLogTest.rowsAreNotServedAfterAGapUntilTheKeysHaveBeenCompared`, `SourceBugsTest` |
| | A delete that no comparison shows | Same input as an overwritten value | `KeyComparisonTest.aDeleteInAnotherPartitionThanItsRowLeavesWhatAnOverwrittenValueDoes` |
| K45 | A lost record passes for a fence | Stop | `KafkaLogTest.anEventThatKafkaHasLostBeforeATransactionStopsTheSource`, `UnusualBrokersTest` |
| K46 | Retention hides a truncation | Stop | `KafkaTruncationTest.aNewLeaderAndAnExpiredLastRecordInOneOutageStopTheSource` |
| | The last record had expired before | Same input as a quiet topic | `KafkaTruncationTest.eitherAloneDoesNot` |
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
| | The same after lost commits | Same input as a neighbour's records | `KafkaSliceWriterTest.aRunningSinkGoesOnBehindAWriterWhosePositionsItCannotFind` |
| | A second restore refuses a sound sink | No wrong answer. It is among the needless refusals. | Its reproduction, which still fails |

## Why no default covers the same inputs

A stop there would hit ordinary input: every plain upsert that sets a value back, each crash of Debezium, each compacted topic that a source trails, each restart of a cluster or of a quiet partition's broker.
So users get [a checklist](../docs/guarantees.md#a-checklist-for-kafka-and-debezium) of the settings that keep the second situation from arising.

These come closest to having something that tells them apart:

- **A blocking snapshot.** Its row follows the key's streamed changes, so it differs from a first snapshot. But a change that is dated before it can still be one that committed while it ran, and to withhold that row would last until its next change.
- **A key whose last record 0.3.0 or earlier read.** That release stored no position, so a replay of Debezium's that spans the upgrade looks like new changes. The topic may still have the record, but nothing says where.
- **A default in a source that only appends,** from a flattened event that shows Debezium and has no schema. An upsert source stops there. This one takes the event as it is written.
