# A partition that the leader had not seen yet lost its events as late

**Found by** reading the code for a lead on new partitions, and shown in the simulation.

**How it showed.** A topic gained a partition while the leader could not look at it. The workers read on in the others, the watermark rose, and
the new partition's events were late. After an outage, that can be its whole backlog.

**Cause.** The watermark was the least of the known partitions', whether or not those were all.

**Fix.** It rises only while a recent look at the log shows no further partition.

**Test.** `WatermarksTest.aPartitionThatTheLeaderCouldNotSeeYetHoldsTheWatermarkBack`.

**Cost.** No rows close while the leader cannot reach the topic.

**Leads that were no bugs**, by reading. A partition without a leader makes the whole source unreachable, so it never counts as quiet. A view that needs
forgotten verdicts is refused.
