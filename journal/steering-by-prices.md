# Steering by prices

**Problem.** Seven values were adjusted from an epoch's duration, each from its own last value, and up to four epochs late. Each took the others' work, and all waiting, for its own cost.
So a slow link cut the budget of events to its floor, and [a second loop](bugs/R38-intake-collapses.md) undid that ten seconds later. One lag, the worst of all sources, throttled queries and moved work.

**Today** `Prices` measures and decides nothing, and `Allocation.of` is a pure function of those measurements. It gives the budget of events, the deadline, the length, each paced view's rows, each build's replay and the shards to load.
`Steering` then applies the bounds on memory and disk.

- **A price** is the busiest lane's time over its rows, summed over four epochs. The lanes' clocks say how long all rows took, and the views' CPU times say whose they were. The rest of an epoch's time is *fixed*.
- **Events** get 0.4 s, or the fixed time if that is more. In a backlog they get a third of the lag, up to 0.8 s or twice the fixed time. A price is trusted for eight times the rows that it was measured on.
- **Paced views and builds** divide what events leave of three quarters of that, and pass on what they do not need.
- **A lane's own fixed cost** is what fewer rows did not save. Rows get at least a third as long again, and up to twice as long in a backlog. [The test run](runs/tested-steering.md) has the reasons.
- **While epochs are slow,** none closes before the one before has sealed. In groups an epoch no longer lasts twice its commit.
- **Only the highest priority's lag** is in the commit record, where admission and transfers read it. Weights go by the worst lag.

## In the simulation

A simulated task can now take time. In `SteeringTest` three workers take 30,000 events a second through three exchanges, and the leader gets all reports 40 ms late. The figures are the median and the worst lag in seconds, over 30 s.

| Case | Before | By prices |
| --- | --- | --- |
| No waits; 50% load | 0.3, 0.4 | 0.3, 0.4 |
| Rows take 130 ms for each hop; 20% | 1.0, 1.2 | 0.9, 1.2 |
| 170 ms; 40% | 1.3, 1.6 | 1.2, 1.6 |
| 330 ms; 20% | **5.8, 9.2** | **2.0, 2.8** |
| Rows stand still for 600 ms in each 1,100; 40% | 0.3, 0.8 | 0.3, 0.9 |
| Seconds to drain 20 s of backlog, for which the lanes need 8.6 | 9.4 | 9.6 |

With two workers the backlog took 9.3 s before and 8.9 s by prices.

## On real processes

The main job ran in turn on 32 AMD EPYC CPUs, **before the first two corrections below**, and not since. Every answer was right. In the first pair the host withheld CPU time, 34 and 15 s.

    bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 --warmup 40 --seconds 20 --samples 0 --kafka-dir /dev/shm

| | Before | By prices |
| --- | --- | --- |
| Freshness p50, ms | 14,143, 132, 136 | 175, 135, 139 |
| Its p99 | 18,175, 259, 266 | 3,329, 275, 309 |
| CPU seconds per million events | 2.84, 2.20, 2.28 | 2.16, 2.27, 2.28 |

The known issues' scripts ran on three busy CPUs. These are the worst ages in seconds, and too few runs to close any of them.

| Script | Before | By prices |
| --- | --- | --- |
| B36, a costly view | 2.0, 1.6 | 1.7, 1.7 |
| R40, beside a window | 1.2 | 1.4 |
| H41, 450 new sources | 3.4 | 2.3 |
| H43, 40 small workers | 3.1 | 2.4 |

## What failed, and wrong guesses

- **Never closing an epoch before the last has sealed.** A model had favoured that. In the main job one slow epoch then made the next one larger, and the p99 was 16 and 43 ms worse. With two workers the simulated backlog took 9.9 s, since lanes idled.
  One epoch may now queue while epochs are mostly quick, or far behind.
- **Starting a new leader at the floor.** Each step of the ramp takes two epochs, and cold ones are slow. The main job was fresh after 8 to 9 s, not 6 to 7. A leader now starts from a guess of 100,000 events.
- **A floor of 2,000 events.** At 0.8 ms for each, those alone caused [B36](bugs/B36-costly-view-is-noticed-late.md)'s rollback. The floor is 250 unless the sources are far behind.
- **Keeping the events' price once a costly view is paced.** The backlog that the view had left was then read at its price, and B36's script gave 3.3 s. The price now starts afresh, and only an overdue epoch is rolled back.
- **Trusting a price for four times its rows.** When epochs grew tenfold at once, the lag peaked at 3.8 s, against 2.9 s at eight times.
- **Twice the fixed time for events, always.** Not built. Time that grows with the rows but is not the lanes', as on a narrow link, counts as fixed, and would feed itself. Even so no epoch is sized for over 3 s in all.
- **Averaging over all epochs.** Not built. A trickle shows mostly fixed costs, so it would wipe out what the last batch has shown. It counts only if it proves rows cheaper, or after the views have changed.

## What is left

- All live events have one price, and `CriticalShare` still divides them on the lane. It knows each priority's bytes exactly and at once, and the leader would know neither.
- `CostlyViews` and `SourceBacklogs` still decide who is paced. "Three times the median reader" would leave an ordinary join behind in any long backlog, or on cold nodes, and their other conditions exist to prevent that.
- `IngestTrend` still says when builds stop waiting for a backlog. Prices cannot tell a cold node, which will soon catch up, from an overloaded one.
- `SourceAlignment.freeAmong` keeps its cases. Each is pinned by a test of the promise, and shares would not replace the choice of who goes on alone.
