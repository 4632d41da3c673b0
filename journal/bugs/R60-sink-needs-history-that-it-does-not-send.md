# R60: a sink needed history that it would not send

**Found by** a tester of the sinks.

**How it showed.** Once Kafka had removed an event, a sink from a source kept any column of it from being widened. A new one with `snapshot = 'false'` was refused too.

**Cause.** A sink is built as a view is, from its source's start. The next version of one got each event on both of its inputs, where they cancel, and one without a snapshot threw them away.

**Fix.** Both start at the source's present offsets (`BackfillStarts.needsNoHistory`).

**Test.** `WiderColumnsTest.aSinkNeedsNoHistoryToStartWithoutASnapshotOrWhenAnotherColumnWidens`.
It fails only once [a second fix](R60-sink-blocks-widening.md) of the same bug is taken out too.

**Cost.** None.
