# N13: a freeze of all nodes made a partition idle

**Found by** a tester of [R99](R99-clock-step-makes-partitions-idle.md)'s fix.

**How it showed.** After a freeze that was longer than `idle_after`, a partition was idle at once, and closed windows lacked its next event.

**Cause.** Only time that the leader's monotonic clock had not seen was left out of a partition's quiet. That clock runs through a freeze.

**Fix.** A gap of over half a second between two steps of the leader is left out too, since whatever froze it may have frozen the producers.

**Test.** `WatermarksTest.aFreezeOfAllNodesMakesNoPartitionIdle`.

**Cost.** A quiet partition holds the watermark back for that much longer.
