# Old state is marked by its definitions alone

**Problem.** Six known issues (K52, R35, R108, R34, R33 and half of R18) said that an earlier release may have left wrong state which nothing marked. Release 0.5.0 had tried to
mark only what was really wrong. It read views' inputs again, asked registries and searched sinks' topics. Each search had an edge, since the evidence can be gone:
a spoiled sum outlives the long keys that spoiled it. And until a registry had answered, the state was served.

**Decision.** The upgrade marks whatever a definition allows a known bug to have touched. Each cause names the fact that makes the state wrong, and the user states with `ACCEPT STATE` that it never happened.
[The list](../releases/old-state.md) is what users read. Its rules for sources are one class, `SourceBugs`.

| Option | Verdict |
| --- | --- |
| Go on looking at data | It missed cases, took some 900 lines on the workers' and the decoders' paths, and held the first epoch up for 3 s. |
| Mark every view of an earlier release, and refuse folders of 0.1.0 | It fails views that no bug can have touched, and everything that a release stored has to open. |
| Mark by definition | Chosen. |

**Deleted.** `Inquiry`, `InputReplay`, `LongGroups`, `ReplayBudget`, `TotalsChecksum`, `CostlyRetractions`, `ShiftedTimes`, `OldReadings`, `OldDefinitions`, `EpochSearch`, and the two steps of the migration that waited for an epoch.
`DigestCheck` and `AnonymousReplicas` stay, since they keep another cluster's replicas out. So does `Evidence`, because a log of 0.5.0 has to replay to the same catalog.

## Which release made it

None recorded that. The cluster's version says which ran last, and 0.5.0 raised it to 2 without a note of where it came from. So state that has passed through 0.5.0 is judged again, by traces (`Provenance`, `Past`).

| Question | What answers it | Where nothing does |
| --- | --- | --- |
| Which release made a source or an operator? | Its `key_version`, or the optimizations that a graph lists. Ids only rise, so whatever follows a trace is as new. | It counts as old. That can hit the kept state of a cluster's very first view. |
| Did 0.5.0 create the cluster? | Its lineage has no prehistory. | A backup has no lineage, so its traces decide. |
| Did 0.3.0 run on it? | A folder's log still has the format of 0.2.0 if not. | A backup does not say, so sums of 0.1.0 and 0.2.0 are marked there. Neither does a log that a first leader had begun to migrate. |
| Was it restored from a backup of 0.1.0 or 0.2.0? | A lineage that starts at epoch 0 was never restored. | Any other counts as so restored, if its sources are that old. |
| Has the user accepted this before? | Nothing: acceptance left no trace. | It is marked once more. |

A plain view has no state, but can hold the wrong overload (R34). It now has marks too, which fail its own reads and those of the views that are made of it.
A sink's mark is about its topic, so it is the only one that a replacement passes on.

## The bugs of 0.5.0

| Bug | Marked | Why |
| --- | --- | --- |
| K12, R97 | Upsert sources that have read from more than one partition | Nothing stored says whether a key ever moved. This is the widest mark: most clusters with upserts get it. |
| R104 | Upsert sources, as below | A source that only appends kept a string as a string, which is the documented rule for JSON. Marking those would fail every job on nested events. |
| K40 | Arrays in Debezium's envelopes, and all columns of its JSON, unless the source had accepted such events | |
| K40, K41, R101 and O5 in flattened rows | Every source with `envelope = 'upsert'` | No definition says that Debezium wrote the rows. These were at first left unmarked, since the source stops at its next such event. But the sources that the mark for partitions spares are small tables of rates or categories, whose next event may be months away. This rule also replaced two narrower ones for documents, bytes and arrays. |
| K40 in events that only append | Nothing | The views hold just what the records say, and a rebuild gives the same, since the topic lacks the true value. A mark would fail every job on JSON and offer no repair. The source stops at its next such event, and the guarantees name the reading. |
| R96 | Every column of a Protobuf source, in its rows or in the views that read it | A backfill left no note of the schemas that it read. |
| F3 | Added columns of Avro upserts | All other reads of 0.5.0 left notes, by which they are marked once a rename shows. |
| K1 | Upsert sources on compacted topics that may have passed a gap, and have had no comparison of keys | |
| K45, K46 | Nothing | Any view over Kafka may lack events that Kafka lost, which the guarantees never covered. |
| R94, R111 | Nothing | A source that ran ahead changed when rows showed, and no stored row. A watermark waits for each partition that is not read to its end, and for each of a view's sources, so no row closed early. |
| R28 | Views whose text now [breaks ties](bugs/R28-subquery-changes-ties.md) otherwise than their plan | |

## What it costs

The relations that are marked in the stored cluster `every-state`, whose state is all right:

| Release | From its folder | From its backup |
| --- | --- | --- |
| 0.1.0 | 6 | 27 |
| 0.2.0 | 3 | 25 |
| 0.3.0 | 17 | 17 |
| 0.4.0 | 1 | 1 |
| 0.5.0 | 1 | 1 |

Release 0.5.0 marked none of these.

A pin from before the upgrade keeps its marks, so it cannot read those relations even after they are accepted. Clearing them there was not chosen: a user may repair a source first and accept it then, and the pin would show the unrepaired rows.

**Wrong guesses.** The rule for padded texts at first marked a view over the built-in generator, which reads no texts from outside. And we meant to tell the operators of 0.1.0 by a flag that 0.3.0 set on kept state, but the next replacement drops it. A rule for views that had moved to another source could never apply, since no release kept an operator through a move.

**Tests.** `SourceBugsTest`, `DefectsTest`, `WidenedColumnsTest`, `OutdatedPlansTest` and `UpgradeTest` have the rules. The `Stored*Test` classes open what each release really stored, as a folder, under a pin and from both kinds of backup, and expect exactly these marks.
