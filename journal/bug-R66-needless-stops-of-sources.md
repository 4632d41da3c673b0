# R66: needless stops and refusals of sources

**Found by** a review of the journal.

**How it showed.** A subject's first schema stopped an upsert source if it had an alias. A first `timestamp_unit` refuses backfills. A move between upsert sources is refused after any compaction. A hash collision makes an added column unknown.

**Cause.** Each check lacks the fact that would clear it.

**Fix.** [The first is fixed](bug-R8-avro-aliases-in-unions-and-chains.md). No attempt was made on the others.

Without a unit, `20270104` is a date, and nothing records whether a source has read one. Kafka does not say what compaction removed. The hashes are stored in every row.

**Test.** `avro-renames.case`, and an expected failure for the unit.
