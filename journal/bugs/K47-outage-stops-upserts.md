# K47: harmless compaction in an outage stops upsert sources

**Found by** the fix of [K1](K1-missed-compacted-deletes.md), whose known cost it was.

**How it showed.** While the cluster was down, compaction removed one overwritten value of a topic that keeps deletes for a day. The source stopped.

**Cause.** Nobody had seen `delete.retention.ms` meanwhile, so any gap may have held a delete.

**Tried, and taken back.** At b413ebb8 the source went on if [a comparison](../comparing-keys.md) found all its keys in the topic. That passed the reproduction,
and three pauses, five restarts and seven freezes under load gave no stop and right totals.

But a delete in another partition than its row, or with other key bytes, takes no record along. With the setting lowered and raised during the outage, such a delete expired, and its row was served in silence, where 0.4.0 stops.
The log and the settings are then the same as after harmless compaction. So no rule can end this stop without admitting that wrong answer, and the stop stays.
`testing/known-bugs/sources/harmless-compaction-in-an-outage-stops-upserts.py` shows it.

**The other forms** each have a twin that is a loss.

| What the source sees | Harmless | A loss |
| --- | --- | --- |
| A gap from an aborted transaction's first offset to its marker | [All of it was that transaction's](../gaps.md#what-cannot-be-known). | Another producer's event lay in between, and was compacted. |
| A leader that knows no offset of the last leader that was read | [A new copy, or a kill after a trim](K47-new-leader-stops-a-source.md). | [The log was truncated, grew back and was compacted](K46-copy-hides-a-truncation.md) before that. |
