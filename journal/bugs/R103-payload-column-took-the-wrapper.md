# R103: a column named `payload` took Kafka Connect's wrapper

**Found by** a tester with a real Debezium, on a flattened table `(id, kind, payload)` under Connect's default converter. Release 0.4.0 has it.

**How it showed.** `payload` held the whole row and `kind` was NULL, with no error, since the record's key filled `id`. With a column
`schema`, or a key of either name, every event was rejected.

**Cause.** An object with a field for any column was taken for the row, so that a source could ask for the wrapper's own fields.

**Fix.** `WrappedRows.wrapperIn` decides for values and keys alike. An object of just those two fields is opened if its schema is a struct,
and the row inside has a field for another column. In a new source, fields of those very names are enough. A delete is opened wherever a row could be.
No shape is learned from an event with both names, as it would read the wrapper unopened.

**Test.** `wrapper-connect-beside-a-payload-column.case` and `EnvelopeTest`.

**Wrong at first.** Any other column was enough. A tester showed that a source `(payload jsonb, region text DEFAULT 'eu')` of 0.4.0, which wanted whole rows, then got NULL.
We then asked for a field `payload` in every row, and the next tester's delete without one was stored as a row.
We then opened every row with a mark of deletion. A tester of the connectors showed that a source without a key, where the mark deletes nothing, then got NULL for a row that it wanted whole.
That tester also found two deletes that were still stored as rows: a null payload, and a mark beside a null schema. The case has all three.
Two nulls stay a row in a source with columns of both names, since a plain row can look just so.

**Not chosen.** Opening every wrapper would break a source `(payload jsonb)` that wants whole rows, which the manual offers.

**What stays.** A source from before `key_version = '5'` with no other column still takes the wrapper's fields, as its manual said. No column is NULL there,
and its views may read `payload->'payload'`. Rows that were stored wrongly stay until their keys' next records.

**Cost.** Events with top-level fields of both names are read one at a time.
