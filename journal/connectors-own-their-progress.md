# Each connector owns its progress

**Problem.** The interface for sources described Kafka. Nine of the 19 fields of `SourceProgress`, three of a plan's `Feed`, four of a `Reading`
and eight methods of `SourceReader` served truncation, compaction or the registry. The planner, the epoch's summary and the worker's cursor
each worked on them. The decoders took Kafka's cursor, and nine classes of the coordinator asked where a log starts. A replication slot, an
archive or a folder of files would have had to pose as a topic.

**Choice.** The engine keeps offsets, backlog and "complete until". All else is of three sealed types, which it only carries.

| Type | Travels in | Made by | Kafka's |
| --- | --- | --- | --- |
| `ConnectorState` | The commit record | `ProgressKeeper`, on the leader | `TopicState` |
| `ReaderOrders` | A barrier's plan | The same | `TopicOrders` |
| `ReaderReport` | An epoch's result | `ReaderMemory`, on a worker | `TopicReport` |

The generator has the empty variant of each. What the engine must know, such as whether a log was truncated, it asks through the methods of
`ConnectorState`. `ArchitectureTest` keeps the cluster's modules from naming Kafka's variants. The exception is `coordinator.topic`, whose
comparison of keys needs the stored rows.

## The options

| For the state | Verdict |
| --- | --- |
| Opaque bytes | No schema would guard them, and each gateway would decode them for `wait_for_offset`. |
| Sealed, and stored nested | Cleanest, but every format that holds an epoch would need a migration, and the test that writes released bytes back unchanged would have to be eased. |
| **Sealed, and stored as before** | A topic's fields stay where all releases have them, and any other state goes into one new field. It costs one record, `SourceProgress.Flat`. |

So whatever an earlier release stored reads as a topic's state, also the generator's. Its first commit drops that.

| For the decoders | Verdict |
| --- | --- |
| An interface with accessors | A call for each field of each record, with two receivers wherever Avro is rewritten. |
| A plain record that readers copy into | A copy of each field for each record. |
| **A class with the fields, which Kafka's cursor extends** | The same loads as before. Only headers go through methods, since their layout is Kafka's. |

Only the chosen ones were built.

**Wrong guesses.** The keeper first seemed to follow from the monitor alone. But a source whose secret a backup has left out has no real
monitor, and a dropped source has none while its last epochs commit. Both would have committed an empty state, and lost their marks in a
backup. They get a keeper over a blind monitor. `needsAllBefore` looked like Kafka's too, but any log that is replayed must fail where it lacks
history, so it stayed.

## History and streams

`History` answers from where a stream can be read, what is gone, and whether a new view replays a log or loads stored rows. While a log is
silent nothing counts as gone, which four callers used to decide for themselves. An archive changes that one class.

A `SourceStream` is a source with the relations that name it in `Relation.stream()`. The catalog resolves a view's roots to streams, and
holding, priorities and cuts go by those roots. So they needed almost no change.

A connector may say that a stream has one reader. Warm-ups then leave it out, `RESUME` makes no trial, and a view that would need a replay
is refused.

## Cost

`bin/tidemark bench sources --rate 400000` ran on four CPUs before and after the change, three times each and alternately. These are the
nanoseconds of CPU time for an event, as the median of each run's last three rounds.

| | Before | After |
| --- | --- | --- |
| Fetch and decode a backlog | 229, 221, 170 | 240, 175, 171 |
| The same as events arrive | 1,153, 1,432, 978 | 1,262, 1,031, 1,595 |
| Generate | 142, 141, 99 | 106, 115, 104 |

The machine had a load of up to 200, and runs of one build differ by over a third. So this shows no cost, but could not show one of a tenth. The
whole main job was not measured. The change adds no work for a JSON record: only a call for each poll, and a few small objects for each source and epoch.

## What is not there yet

- Each stream feeds one relation, its source, and no connector has only one reader. `IngestionTest` and `OneReaderTest` alone reach the other cases.
- Builds still find their sources by `Relation.Source`. A poll's room goes by the cost of the source's own events.
- `SourceMonitor.Found` still has a topic's cleanup settings and first marks, with defaults for other logs.
- A difference of offsets still counts as a number of events, which a position in PostgreSQL's log is not.
