# Clients and connectors, tested

A model tested f71901b58 for half an hour, on three CPUs of a busy machine. It ran Debezium 3.7.1 in Kafka Connect 4.4 on PostgreSQL 15, three Kafka brokers, pgjdbc 42.7 and node's pg 8.23.
The registry was a stand-in. The probes are in [hunts/clients](../../testing/known-bugs/hunts/clients), and the finds' scripts are listed in [open.txt](../../testing/known-bugs/open.txt).

## Finds

Each script failed in both of two runs, and passed with `CONTROL=1`. The causes were read from the code, and only that of N121 is shown by its control.

| Bug | What happens | It takes | Cause |
| --- | --- | --- | --- |
| N120 | Kafka Connect restarts during the first snapshot, and takes it again. A row that was deleted meanwhile is served for good. | An ordinary fault | `RepeatedChanges`: a snapshot only adds rows, and its `first` and `last` are not used. |
| N121 | The loss of one of three brokers ends a sink whose topic has three replicas. It stays `unreachable` after that broker is replaced with an empty disk. | An ordinary fault, after a first sink to a topic with one replica | `KafkaSliceWriter.takeOver` gives the shared progress topic the first sink's count of replicas, and never checks it. |
| N122 | A nested field is renamed under its Protobuf number or with an Avro alias, and a sum leaves out all later events. | Plain use | `ProtobufToJson.writeMembers` and `RecordFields.columnOf` follow only a row's own fields. |
| N123 | Flattened events without schemas: an interval of 15 minutes is served as 250,000 hours. | Plain use, with Debezium's default `interval.handling.mode` | `ConnectJson.withoutSchema` is applied only to envelopes. |
| N124 | `SET id = id + 1` under a deferrable key leaves one of three rows. | Something unusual | Debezium deletes the old row 2 after it has inserted the new one. `UpsertDecoder` does not compare `before` with the row. |

## What was tried

| Probe | Result |
| --- | --- |
| `several-brokers.py`: ten kills, pauses and stops of brokers, beside plain, transactional and compacted topics and two sinks | All 836 reads were right. Nothing stopped, and the sinks had each change once. |
| The same with kills of all three brokers, and a paused node at each fault | All 778 reads were right, through ten faults. Nothing stopped, and the sinks had each change once. |
| `broker-stays-away.py`: one broker is paused for two minutes | The source was fresh after 13 s, and the sink after 34 s. A new sink needed 20 s to begin. |
| `debezium-types.py`: 40 types in seven configurations | N123. The other differences are below. |
| `debezium-changes.py`: swapped, reborn and rescaled keys, keys that look like JSON, savepoints, a widened key, and two kills of Connect under load | N124. No counter went back in 7,824 reads, and the other tables ended as PostgreSQL's. |
| `drivers.py`: 5,967 probes of parameters, binary values, time zones, batches, fetch sizes, `COPY` and driver options, against PostgreSQL | No wrong answer and no lost write. |
| `varying-literals.py`: 4,035 statements whose literals become parameters | No wrong answer. `pg_typeof('a')` is `text`. |

Smaller things, each seen in one or two runs:

- Connect was killed before it had first stored its offsets, and 276 readings of counters went back. With offsets stored, none did. That fits a second snapshot followed by older changes, which the manual names, but the topic was not looked at.
- Debezium leaves out a column of `interval[]`, so it is NULL with no error, although the events' schema lacks it. That is N23's kind.
- A large unchanged `inet[]` in a `text[]` becomes NULL, as the manual says. `varbit` loses its leading zeros. Without a schema, bits are served as base64, and under `isostring` 24:00 arrives as 00:00.
- Flattened events reject a `timestamptz` before Christ, and all forms reject a `numeric` infinity that is sent as a string. Without schemas, flattened dates are rejected, and `decimal_handling_mode` is an unknown option.
- pgjdbc's updatable result sets fail with `42601`, since the driver finds no name for the column.
- `coalesce($1, c)` on a `char(3)` gives `0A000`. A `time` takes a whole ISO timestamp, which PostgreSQL refuses.

## Leads left

- N120 should also follow from the manual's advice to take a snapshot after a restore, and from a crash of Connect within a minute after the snapshot.
- A renamed symbol of a Protobuf enum changes what `status = 'PAID'` counts, in the way of N122.
- The progress topic does not take over its sink's topic's `min.insync.replicas`.
- Confluent's serializers and registry, Debezium with Avro, MySQL, MongoDB, incremental snapshots and a failover of PostgreSQL.
- Moves of partitions between brokers, power cuts of brokers, and `wait_for_offset` and `max_staleness` while leaders change.
- The drivers through kills of gateways, cancels that race with commits, and pg-cursor.
