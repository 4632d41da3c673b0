# R38: intake collapsed when epochs were slow for another reason than their events

**Found by** a reader of the journal's [peak day](../runs/peak-day.md) and [thousand workers](../backlogs-and-false-failures.md#what-may-come-next).

**How it shows.** Three real nodes took 30,000 events a second into three nested aggregates. A proxy then delayed their messages by 220 ms.

| Seconds of delay | 0.4.0: staleness, and events for a lane | Now |
| --- | --- | --- |
| 20 | 15 s, 2,000 | 20 s, 5,316 |
| 30 | 25 s, 2,000 | 4.7 s, 42,528 |
| 80 | 72 s, 2,000 | 2.8 s, 18,168 |

That is one run each, side by side on four CPUs.

**Cause.** `EpochSizer` cuts the budget after each slow epoch, and raises it only after a quick one. If an empty epoch is slow too, the budget falls to its least and stays there.

**Fix.** Once ingest has gained no ground for 10 s, `WorthwhileSize` tries epochs of twice the size. It keeps that as the least budget if events a second rise by a quarter, and tries again. Otherwise it steps back.
Beside views that have no part in the load, the gain must be 60%. It forgets all that once epochs are quick.

| Option | Verdict |
| --- | --- |
| Undo a cut that did not shorten the epoch | Not built. It misses a fixed cost just below the aim, under which a small budget is neither cut nor raised. |
| Subtract the CPU time that workers report | Not built. Sealing, replicas and disks also grow with the events, and are not in it. |

**What it broke.** When the budget doubled, `CriticalShare` gave the new room to other sources although the critical one had a backlog. It now keeps all but their sixteenth while that lasts.

**Cost.** Under true overload, the trials make some epochs twice as long.

**Test.** `EpochSizerTest`, with epochs that are slow whatever their size, and with ones that are slow for their events.

**Left.** Neither the peak day nor 1,000 workers were run again, so it is not known how much of their lag this was. H43 stays a known issue.
