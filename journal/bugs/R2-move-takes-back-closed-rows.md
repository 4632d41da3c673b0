# R2: a move took closed rows back

**Found by** a tester of the views.

**How it showed.** A view with `EMIT ON WINDOW CLOSE` moved to an equal source, and was empty for a minute.

**Cause.** The new version waited only for its own source's watermark. That had none yet, because an empty partition did not count as quiet.

**Fix.** The watermark in force in the new source must have reached the one that is due in the old (`MoveChecks`). It is compared between sources,
so it also holds for a move through other views. The old source does not rest during that wait. If the new one has all events and still cannot
get there, as with a longer delay, the move is refused.

**Not built.** Giving the new source the old one's watermark would spare the wait, but would make events late for its other views.

**Test.** `MovesTest.closedRowsStayWhileTheNewSourceHasYetToFindAPartitionQuiet` and `aLongerDelayMayNotTakeClosedRowsBack`.

**Cost.** Such a move can take `idle_after` longer.

**A tester of the fix** found that a move to a longer delay never ended if one busy partition was far ahead, whose watermark passed for reachable. Partitions are now
compared one by one (`MovesTest.norMayItIfOnePartitionIsFarAhead`).
