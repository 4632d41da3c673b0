# K6: Debezium's placeholder was looked for after conversion

**Found by** the review of 14958fd2.

**How it showed.** It overwrote arrays of floats and arrays in `jsonb`, had an update with a `varchar(20)[]` rejected, took an
added column's default, and was stored as text by `envelope = 'upsert'`.

**Cause.** The operator compared converted values with a list of forms, and only for Debezium sources.

**Fix.** `PlaceholderTexts` finds it in the field's text, for all upsert sources, and the event names the columns that it leaves
out. An added column that still has what `ADD COLUMN` gave it has no value to give.

**Test.** The cases `unchanged-float-array`, `unchanged-short-varchar-array`, `unchanged-value-in-added-column` and
`unchanged-value-flattened`.

**Cost.** An upsert's event has three more columns, which are mostly NULL. `tidemark.rejected_events` runs in the second stage
once there is any upsert source, as it did for Debezium.
