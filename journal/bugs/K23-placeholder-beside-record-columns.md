# K23: Debezium's placeholder kept the wrong column

**Found by.** A tester of the fixes to the decoders. No release had it.

**How it showed.** With `offset_column`, `partition_column` or `key_column` before a large column, an update to a stock of 0 left the stock
at 5 and blanked the large value.

**Cause.** The fix of [K6](K6-placeholder-found-too-late.md) numbered the columns that are left out among the fields of the value.
`RecordColumns` then put its own columns between those.

**Fix.** `RecordColumns` renumbers them.

**Test.** `unchanged-value-beside-record-columns.case`. The earlier case had its `offset_column` last.
