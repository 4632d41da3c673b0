# R66: needless stops and refusals of sources

**Found by** a review of the journal.

**How it showed.** A subject's first schema stopped an upsert source if it had an alias. A first `timestamp_unit` refuses backfills. A move between upsert sources is refused after any compaction. A hash collision makes an added column unknown.

**Cause.** Each check lacks the fact that would clear it.

**Fix.** [The first is fixed](R8-avro-aliases-in-unions-and-chains.md).

So is the first unit. Without one, the only number that a timestamp takes is a date such as `20270104`. Readers now note that in the epoch. If they never did, neither a backfill nor a move is refused.

An added column was also unknown if its hash was that of an earlier column. Their names are now compared.

An added column's first unit is harmless too, unless a backfill has given it its default for a value. Readers note that in the same bit.
At first they left out `time` columns and arrays, and a tester of this fix got two answers from two views of one query. The note and the refusal now share `ReadingOption.appliesTo`.
New rows keep 31 bits of each other field's hash, and not 15. That costs two more bytes for each such field, and two for the row.

**What is left.** Lifting any of these could give a wrong answer.

| Refusal | Without it |
| --- | --- |
| The first unit of an earlier release's source, which has no such note | `20270104` is a day of 2027 in one view, and of 1970 in the next. |
| A move after compaction. Kafka does not say what it removed. | The new source lacks values that only the removed records had. |
| A short hash in a row of 0.4.0, which has no names | The column is NULL where the record had a value. |

**Test.** `avro-renames.case`. `first-timestamp-unit.case` and `AddedColumnsOfUpsertsTest` were seen to fail first, though the move in that case was added later. `field-with-the-hash-of-an-added-column.case` failed first too. `RecordNoteTest` reads bytes that 0.4.0 wrote.
