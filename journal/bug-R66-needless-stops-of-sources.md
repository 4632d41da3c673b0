# R66: needless stops and refusals of sources

**Found by** a review of the journal.

**How it showed.** A subject's first schema stopped an upsert source if it had an alias. A first `timestamp_unit` refuses backfills. A move between upsert sources is refused after any compaction. A hash collision makes an added column unknown.

**Cause.** Each check lacks the fact that would clear it.

**Fix.** [The first is fixed](bug-R8-avro-aliases-in-unions-and-chains.md).

So is the first unit. Without one, the only number that a timestamp takes is a date such as `20270104`. Readers now note that in the epoch. If they never did, neither a backfill nor a move is refused.

An added column was also unknown if its hash was that of an earlier column. Their names are now compared.

**What is left.** Sources of earlier releases have no such note, and an added column may have given a number its default. Kafka does not say what compaction removed. The hashes of fields without a column are stored in every row, in place of their names.

**Test.** `avro-renames.case`. `first-timestamp-unit.case` and `AddedColumnsOfUpsertsTest` were seen to fail first, though the move in that case was added later.
