# K47: harmless compaction in an outage stopped upsert sources

**Found by** the fix of [K1](bug-K1-missed-compacted-deletes.md), whose known cost it was.

**How it showed.** While the cluster was down, compaction removed one overwritten value of a topic that keeps deletes for a day. The source stopped.

**Cause.** Nobody had seen `delete.retention.ms` meanwhile, so any gap may have held a delete.

**Fix.** The source now [compares its keys with the topic's](comparing-keys.md), and goes on if all are there.

**Test.** `KafkaLogTest.afterAnOutageOnlyTheSourcesStopWhoseKeysHaveVanished`, and `anUpsertSourcePassesAHarmlessGapThoughNobodyCouldWatchForHowLongDeletesWereKept`, which used to expect the stop.

**What is left.** A source with rows whose records retention has taken still stops, since each of them may have been deleted.
`testing/known-bugs/sources/harmless-compaction-in-an-outage-stops-upserts.py` shows that.
