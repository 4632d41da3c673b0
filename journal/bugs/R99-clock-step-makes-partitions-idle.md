# R99: a step of the clocks made live partitions idle

**Found by** a tester of the core, with libfaketime.

**How it showed.** A clock that was two minutes slow was corrected. The watermark leapt to the leading partition's, 6 of 20 events were judged late, and closed windows lacked them for good.

**Cause.** A partition's quiet was a difference of epochs' times, which follow the wall clocks.

**Fix.** The leader compares each step of that time with its monotonic clock. If over 2 s are unexplained, they do not count as quiet. A new generation has no such reading for the time before it,
so it takes that for a leap too. Limiting each epoch's step was rejected: an epoch at rest lasts longer than a short `idle_after`.

**Test.** `WatermarksTest.aStepOfTheClocksMakesNoPartitionIdle`, with and without a restart. Both lost an event without the fix. The tester's script then had no late event on three nodes.

**Cost.** A restart or failover of over 2 s does not count towards `idle_after`, so a quiet partition can hold the watermark back that much longer.

**Two claims were wrong,** as a tester of the fix showed. The build before the fix behaves alike in both cases.

- The manual said that no outage counts. With all three nodes frozen for 16 s and an `idle_after` of 12 s, a partition was idle a second after they woke, and its next event was late, in three runs of three.
  A leader that keeps its generation has seen that time pass on its monotonic clock. The partition really was silent for so long, so this harms only where its producer freezes too.
- This page said that an idle partition stays idle. After a restart of all nodes or a restore, one held the watermark back again for 8 to 10 s.
  By the code, `WatermarkSummary` starts its quiet anew in any epoch for which the leader has not yet looked at the log. That only delays a window's close.
