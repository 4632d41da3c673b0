# Testing the stops for renames, gaps and restored sinks

A model that had not written [the stops at gaps](../stops-at-gaps.md) or [the rule for renames](../renames-across-messages.md) read their code for counter-examples, and then ran those on one node, one real broker and a stand-in registry.

## What broke

| Input | Result | Now | Test |
| --- | --- | --- | --- |
| `aliases = 'cents = amount'`, and a later message that calls the field `price`. An upsert source takes such an alias by itself. | NULL, with no error: any entry for a column silenced all doubts about it. | Only `cents = cents` does. | `alias-names-one-field-and-no-later-one.case` |
| `aliases = 'worth = amount'`, and a later message with `cents` | NULL: other messages' names were not looked up in `aliases`. | A stop | The same |
| Producers go over to subjects of other names, `TOPIC-value` stays, and a field is renamed. | NULL: only a missing subject counted. | Records wait if the subject lacks their schema. | `AvroDecoderTest.soItDoesIfTheSubjectLacksItsSchema` |
| An Avro record is renamed into a union, and its field with an alias. | NULL | A stop, a mark and a refused backfill | `avro-record-and-field-renamed-into-a-union.case` |
| A `compact,delete` topic gets a new leader in an outage. Its last record expires later, and the cluster restarts. | A needless stop, since the word of such a leader proved nothing | The reader reports that it has found the record. | `KafkaTruncationTest.norDoesALaterExpiryIfTheNewLeaderOfACompactedLogHadTheRecord` |
| Pasting an error's statement | It had `...` for the name, lacked `ALTER SOURCE`, or left a sink's name unquoted. | Whole statements | The first case, `SinkHistoriesTest` and `KafkaLogTest` |
| A restored copy resumes a sink while its original runs. | Both wrote the topic, in different slices. The manual said that the original stops. | The manual says when it stops. **The behaviour is unchanged.** | None |

The stricter aliases cost a second stop where one column has two doubts, as in `protobuf-messages-renamed-at-once.case`. A field that has stood beside any of the column's names raises none.

## What held

- Twenty sources went through a broker's restart in an outage, watched expiry, and further restarts of both: plain, empty, expired, paused, without a view, with committed and aborted transactions, and compacted.
  Besides the two with `compact,delete`, only the two whose record expired in the outage stopped. All were exact after `RESUME`. From 0.5.0, none stopped.
- After a second gap of real compaction, the source, its index, two levels of views, a new view and `INSERT … SELECT` gave `57P03`, also after a restart. Its sink waited, and all were exact after the comparison.
- Restored sinks resumed on a plain, wide, empty, compacted or formerly used topic. A successor and a foreign record refused them, also after `PAUSE`, and after a rename in the same transaction.
- Fields were added and removed with no option, and `message` rejected other types without a stop.
- Of 26 earlier reproductions on these subjects, 25 hold. `transaction-fence-is-taken-for-compaction.py` meets the stop at a missing offset, and holds with `missing_offsets = 'skip'`.
  `avro-rename-inside-a-union-gives-old-events-null.py` holds by a refusal, since its registry lists only the latest version.

## Needless stops that stay

Each gives a statement that goes on.

- A Protobuf message with an unread field lacks a column that any other message of the file has. That includes `ADD COLUMN status` beside a message `Address` with a `status`.
- With a subject of another name, an unread field and an added column make older records wait. Asking the registry for a schema's subjects would end that.
- A restored sink whose topic has wholly expired, or that was created again and has not written some partition of its predecessor's.
- A paused source has no reader to find its last record (K47). This one was reasoned, and not run.

## Not tried

Several nodes, a real registry, Redpanda, a rolling restart of replicated brokers beyond `KafkaTruncationTest`, ACLs, and a backup of 0.5.0 with sinks. The old reproductions of the six rows were not run again, only the tests that stand in for R96, F3, K45 and K46, and the simulation's for R26.
