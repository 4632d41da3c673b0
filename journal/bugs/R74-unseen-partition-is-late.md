# R74: a partition that the leader had not seen yet lost its events as late

**Found by** reading the code for a lead on new partitions, and shown in the simulation. A tester of the sources showed it with a broker out of reach, and by pausing all nodes.

**How it showed.** A topic gained a partition while the leader could not look at it. The workers read on in the others, the watermark rose, and
the new partition's events were late. After an outage, that can be its whole backlog.

**Cause.** The watermark was the least of the known partitions', whether or not those were all.

**Fix.** It rises only while a recent look at the log shows no further partition. The first attempt let a look be 15 s old, which a pause of 5 s got past.
The second let one that was over a second old raise the watermark only to its own time, less the delay.

**Test.** `WatermarksTest.aPartitionThatTheLeaderCouldNotSeeYetHoldsTheWatermarkBack`.

**Third attempt.** Both went by a look's age, but a replay covers hours in any fraction of a second. Now each rise waits for a look that began after it (`WatermarkCeiling`), and no age counts.
A partition that comes later has only events that were written after those that raised the watermark. The value that waits is committed, so that `wait_for_offset` and new views can wait for it.
`WatermarksTest.soDoesOneThatCameJustAfterTheLastLookWithEventsOfThePast` was seen to fail first, with 0.8 s and with 5 s between two looks.

**Cost.** No rows close while the leader cannot reach the topic. Otherwise they close up to 0.2 s and one epoch later than before.

**Leads that were no bugs**, by reading. A partition without a leader makes the whole source unreachable, so it never counts as quiet. A view that needs
forgotten verdicts is refused.

**A tester of the fix** found that an outage of the registry held the watermark too, and that `wait_for_offset` then hung. The count of partitions now comes from any broker's
metadata, and the wait gives `57P03` while the watermark is held back (`WatermarksTest.itRisesAsLongAsThePartitionsAreKnown`).
