# K1: compacted deletes were missed

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** A deleted key stayed, with lag 0 and no gap: without `DESCRIBE_CONFIGS`; in a partition added during a pause; after the
retention was lowered and raised again; and after `RESUME WITH (history = 'available')`.

**Cause.** Each was a guess in the source's favour: a hidden retention was a minute, an unread partition had no keys in the tables, today's
setting had always held, and a resume accepted losses that its trial had not reached.

**Fix.** A hidden retention is 0. A partition is exempt only during the first read of the whole source. The leader commits the latest moment
before which compaction was ever free to remove deletes. A resume accepts only a loss that it records.

The guard also compared the wall clocks of different machines. A leader's clock was an hour ahead until an outage, and the first epoch
after it passed a gap by that leader's time, before any commit had corrected it. A deleted key stayed. Plans now restate that moment as commits do, and
carry the leader's time. A reader measures only ages, each by the longer of its two clocks. Its own time of day can only stop it sooner.

**Test.** `TombstonesTest`, `EpochPlannerTest`, `KafkaLogTest.soDoesOneInAPartitionThatHadNoRecordBefore` and `soDoesOneWhoseTopicKeepsDeletesForLongerAgain`, and
`KafkaRulesTest.aGapStopsTheReaderIfDeletesWereEverKeptForTooShortATime`. The hidden setting and the resume were checked with their
reproductions only.

**Tried in vain.** The time in which no leader watched the setting was taken to have had a retention of 0. That stops the source in the
case below. It also stopped it after a plain restart, with a retention of a day, where compaction had removed one unread update.
Every outage of a busy topic would then need `history = 'available'`, so the change was not kept.

**What is left.** Kafka keeps no trace of a removed delete or of earlier settings. So a retention that is lowered and raised again while the
whole cluster is down cannot be told from the unread records. It would take reading the whole topic again after each such outage, and comparing
its keys with the stored ones, which was not built.
`testing/known-bugs/sources/retention-changed-during-outage-hides-delete.py` shows it: the log and the settings that the source finds
are the same as if only updates had been compacted.
The length of an outage can only be told by wall clocks, so it is also understated if most clocks were set back during it, or if a
first read began under a clock that was ahead and ended in that outage.

**Cost.** Without `DESCRIBE_CONFIGS`, an upsert source stops at each gap that is newer than its first read.
[Older ones](K13-outdated-large-value.md) hide no delete, and no longer stop it.

**Since then,** the case that was left [stops or fails](../gaps.md).
