# R70: `wait_for_offset` returned for an event below a truncation

**Found by** a tester of Kafka sources.

**How it showed.** A paused source stood at 25, and after an unclean election a new event got offset 5. The wait returned, and no view had the event. In one of four runs a running source did the same.

**Cause.** The wait took the topic's id for proof. Only readers noticed truncations, and a paused source has none. A running one may still be waiting for the former leader.

**Fix.** Each commit lists the partitions whose leader is later than that of the last record read, and has not yet confirmed that record or lacks it. `TailWatch` asks once for each change of leader.
The wait goes on in the first case, and gets `55000` in the second, in which the log's end proves no freshness either. Withholding the whole source's sighting would have needed no
stored field, but one partition without a leader would then fail the waits for all others.

**Test.** `UnreportedTruncationTest.aMonitorNoticesWithoutAReader` and `KafkaTruncationTest.aViewDoesNotMoveToASourceThatHasReadOtherEventsAtTheSameOffsets`.

**Cost.** The stored field `SourceProgress.tailDoubts`. A new copy that has no record left of the last leader read from counts as truncated for waits and backfills, until the source is resumed and reads on.
