# B42: after an outage, a critical view waited behind another source's backlog

**Found by** [the peak day](../runs/peak-day.md), and left by [the first fix](../critical-sources.md). A review of the design named the cause.

**How it showed.** A normal view read both a critical view's source and another. After a restart of a slow simulated node, the two advanced in step, and the critical view was as stale as the rest.

**Cause.** `SourceAlignment` let a critical source go ahead only if it had kept up in the present generation. After an outage or a rollback, none has.

**Fix.** That condition is gone. This alone did little: 23,830 events against 10,350. Two sources in step take turns at being the last, and the last one was never let go. So beside a backlog that lasts, the horizon now goes by the sources that are not critical.

**Cost.** A normal view over both sources refuses reads until the backlog is over, where it gave stale answers. It holds up new pins meanwhile. Backlogs of under 10 s are still worked off together.

**Test.** `CriticalSourcesTest`, with `afterAnOutage`. It was not run on real processes.
