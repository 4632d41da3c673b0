# R98: a delete was rejected for the empty string in its `jsonb` column

**Found by** a tester with a real Debezium.

**How it showed.** A flattened delete of a table with a `jsonb NOT NULL` column was rejected, and the view gave `55000` for good.

**Cause.** Debezium fills such a column of a deleted row with an empty string. That was checked as a document before anything looked at `__deleted`.

**Fix.** An empty document now rejects only an event that is no delete, as other doubtful values do.

**Test.** `flattened-json-column.case`, which was seen to fail first.
