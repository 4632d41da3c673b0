# R5: an old producer's events gave NULL after a rename

**Found by** a tester of changing schemas.

**How it showed.** A running view had 200 where a new view of the same query had 500.

**Cause.** A reader looked up a schema's other names once, and kept them for good.

**Fix.** A reader has one `SubjectWatch` for each subject, which it asks at each new schema. When the subject has changed, all its schemas are parsed again before their next record. If a column has no field in any known version, records also need an answer that is under a second old. Other schemas are checked once a minute, and wait for nothing.

| Option | Verdict |
| --- | --- |
| Ask after each fetch | It would close the last second, at a round trip for each fetch on each worker. |
| Have all schemas wait for a recent answer | An outage of the registry would stop every source. |
| Have them wait only if a column has no known field | Chosen. |

**Missed at first.** A tester of these fixes showed that a nested message's field of the column's name passed for the row's. Now each type of row counts by itself. The same tester found that a rename which was undone stopped upserts, that a field which became repeated lost its column, and that an alias for `__deleted` changed its meaning.

**Cost.** A source with such a column asks twice a second on each worker that gets events, and waits out an outage of the registry. `aliases = 'c = c'` ends both.

**What is left.** An event that was counted before the rename was registered keeps its NULL in the views of that time. [Up to then the input is the same](../added-columns-of-upserts.md) as if a new field were to come.

**Test.** `protobuf-renames.case` and `avro-renames.case`.
