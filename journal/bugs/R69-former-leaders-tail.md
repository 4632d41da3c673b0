# R69: a backfill counted a former leader's tail

**Found by** a tester of Kafka sources.

**How it showed.** After two unclean elections, a replacement over a paused source had 20 events that the source had never read, at the same offsets.

**Cause.** A replay refused only records of a later leader than that of the source's last record.

**Fix.** The record just before the source's offset, and any after it, must not be of an earlier leader either. A backfill over a paused source also fails once
[the monitor finds a truncation](R70-wait-passes-after-truncation.md), since a log that stays shorter would leave it waiting.

**Test.** `UnreportedTruncationTest.aReplayNoticesThatTheSourcesLastEventWasOfALaterLeader` and `KafkaTruncationTest.aViewDoesNotMoveToASourceThatHasReadOtherEventsAtTheSameOffsets`.
