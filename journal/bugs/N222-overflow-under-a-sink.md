# N222: the advice for an overflow under a sink led nowhere

**Found by** the tester of this round's changes to sinks.

**How it showed.** A view failed for an overflow, so its sink waited. The handover that would widen the column was told to `PAUSE` the sink, and was then refused because it was paused.

**Cause.** `SinkDrops` advised every drop alike.

**Fix.** The refusal is right, since the rows since the failure would be left out ([N220](N220-handover-left-changed-rows-out.md)). A drop that hands over now gets the handover's own reason, with a way that keeps the topic: leave the failing rows out by `WHERE`, hand over, and put the query back. The two replacements send the differences.

**Test.** `SinkSuccessionsTest.anOverflowIsMendedInThreeSteps`.

**Cost.** Three statements instead of one, and they need the source's history, as any widening after an overflow does.
