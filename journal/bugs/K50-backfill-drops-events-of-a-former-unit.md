# K50: a backfill dropped the events from before a change of `timestamp_unit`

**Found by** a tester of Kafka sources.

**How it showed.** With `history = 'available'`, a view that did not read the time had 1 event of 4.

**Cause.** The replay parses every column, and rejected each old number. The option waived the audit that would have noticed.

**Fix.** An accepted event stays accepted if only such a column refuses it. Views that use the column are refused as before, and so now is one that skips late events by it.

**Test.** `backfill-beside-a-changed-unit.case`.
