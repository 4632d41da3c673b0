# Critical sources go first

**Problem.** On [the peak day](runs/peak-day.md), stock and revenue grew stale along with the fraud rules (B42). A lane gave each source a batch in turn, until the epoch was full.

**Decision.** Each lane keeps free what the critical sources lately used, and a quarter more, in events and in bytes (`CriticalShare`). The others get the rest, and at least a sixteenth.
They also skip their turn after a full critical batch, since a lane may run out of time before it runs out of budget.

A source that is cut at a critical source's horizon counts as critical, because that one waits for it. If its backlog lasts and the critical source has kept up before, `SourceAlignment`
lets the critical one go on, and the views over both fall behind. A backlog from an outage is still worked off together, which is what remains of B42.

`CriticalSourcesTest` gives two sources the same load on a slow simulated node. These are the events read during its last 15 s of load:

| | Critical | Other |
| --- | --- | --- |
| Before | 21,600 | 21,600 |
| Keeping room by the last epoch alone | 27,660 | 6,480 |
| Letting that room shrink by only a quarter in each epoch, since some are cut short | Over five times the other's | Some |

The skipped turn, the share of bytes and the change to alignment were not measured apart.

**Not built.** Only reading critical sources first in each poll would not do: their events come all through the epoch, and another's backlog would fill it at the start.

**Cost.** Up to 19% of a full epoch stays unused. The other sources rely longer on Kafka's retention.

**What failed.** One real node on four shared CPUs, with 200,000 events a second for a count and for 40 aggregates over a second source, did not show the problem. The count stayed within 0.3 s
at either priority, once it had started. The peak day was not run again.
