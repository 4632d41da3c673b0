# R74: a partition that the leader had not seen yet lost its events as late

**Found by** reading the code for a lead on new partitions, and shown in the simulation. A tester of the sources showed it with a broker out of reach, and by pausing all nodes.

**How it showed.** A topic gained a partition while the leader could not look at it. The workers read on in the others, the watermark rose, and
the new partition's events were late. After an outage, that can be its whole backlog.

**Cause.** The watermark was the least of the known partitions', whether or not those were all.

**Fix.** It rises only while a recent look at the log shows no further partition. The first attempt let a look be 15 s old, which a pause of 5 s got past.
One that is over a second old now lets the watermark rise only to its own time, less the delay.

**Test.** `WatermarksTest.aPartitionThatTheLeaderCouldNotSeeYetHoldsTheWatermarkBack`.

**Left.** A partition is found within a second, and what it sends meanwhile is late if the delay is shorter than that. After a pause of under 15 s, the
same holds for events whose times are from before the pause.

**Cost.** No rows close while the leader cannot reach the topic.

**Leads that were no bugs**, by reading. A partition without a leader makes the whole source unreachable, so it never counts as quiet. A view that needs
forgotten verdicts is refused.

**A tester of the fix** found that an outage of the registry held the watermark too, and that `wait_for_offset` then hung. The count of partitions now comes from any broker's
metadata, and the wait gives `57P03` while the watermark is held back (`WatermarksTest.itRisesAsLongAsThePartitionsAreKnown`).
