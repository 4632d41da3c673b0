# R15: a sink left out small commits beside a large write

**Found by** a tester of the sinks.

**How it showed.** Rows that were confirmed, and that queries showed for seconds, went out with a later epoch. If the large write removed them, they were never sent.

**Cause.** Queries and sinks each worked out what can be read at an epoch. Queries read a locked table at its prior version, but its sink took every
locked epoch for unreadable. If a small write came first in the large one's first epoch, that epoch is the prior version, and the sink added it to the span.

**Fix.** `CommittedEpoch.readErrors` is the one list of what fails reads, and sinks go by `storedStates`, which is made from it. A lock does not count in the epoch of
its own prior version. Sinks, and the start of one with `snapshot = 'false'`, now also wait for rows that a watermark has closed but the view has not yet emitted.

The same mistake had a second form. The prior version can be an epoch that was never served, because it had the writes of a transaction whose DDL
was yet to come. The next commit now ends the span there. For that, outboxes add up an open span only to the epoch before its last.

**Test.** `SinksBesideLargeWritesTest` has both forms. Closing views have `WatermarksTest.sinksWaitAsQueriesDoUntilAViewHasEmittedWhatIsClosed`.
Both failed when the fix was later taken out, and so does the test of closing views, which was added then.

**Cost.** None. What an earlier release merged stays merged, and the topic has added up since the end of that write.
