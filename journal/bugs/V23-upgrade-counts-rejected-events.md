# V23: a backfill counted events that an earlier release had rejected

**Found by** a tester of the operator's tools.

**How it showed.** Release 0.1.0 rejected a quantity of `2.0`, and the operator sent a corrected event. After the upgrade a new
view counted both.

**Cause.** A replay decoded by today's rules, and nothing compared its verdicts with the earlier ones.

**Fix.** In the first epoch after an upgrade, each shard reports the offsets in its part of `tidemark.rejected_events`. They
become the source's [list](K14-replay-judges-anew.md). If they match the count that 0.2.0 kept, replays leave them out.
Otherwise they may belong to a dropped source of the same name, so replays are only checked against them and fail with `55000`. If
rows have been trimmed, only the number is checked.

**Test.** `RejectionListsTest`. The way from the shards to the list has been run only by the reproduction and by
`StoredClustersTest`.

**Cost.** That epoch reads the whole table once. An event that both releases accept, but read as different values, is not noticed.
