# Testing the steering by prices

A model that had not written [the steering](../steering-by-prices.md) tested it against release 0.5.0, on real processes with a Kafka broker. Unless a row says otherwise, one node of 1 GiB had four CPUs, which other work shared.
So ages are rough, and each is from one run. No wrong answer was found.

## What broke

**A lane's own fixed cost starved its source for good.** A dear expression over an aggregate of 1,000 groups is enough, since every epoch changes them all. The budget fell to 2,000 events, and epochs were no shorter.
The test of this had become weaker: its fixed second had turned from the lane's time into waiting. It now has both.

| 15,000 events a second | 0.5.0 | Before | After |
| --- | --- | --- | --- |
| Age after 48 s, in seconds | 15.6, falling | 33.1, rising | 1.4 |
| Worst age | 18.9 | 33.1 | 11.6 |

A `Price` now draws a line through two epochs that differ by a factor of 1.75 in size. What that leaves at no rows is fixed. Rows get at least a third as long again, which also serves builds and paced views. A wrong estimate changes the size, and so is measured anew.

- The line alone failed in the model. A budget that rests on its floor never varies, so a cost that grew slowly was never seen. The floor now gives way by half when four epochs on it were alike.
- Taking the fixed cost out of every price was not built. Noise in two samples would then size all epochs.
- Letting every backlog's epochs last 3 s was not built. Writes would wait as long, also where small epochs cost nothing.

**One cold epoch held the budget down for four more.** After a first epoch at 3.7 ms an event, the worst age was 3.6 s against 1.4 in 0.5.0, though under different loads on the CPUs.
An epoch is now forgotten once another has done about as much in 3.5 times less time. On quieter CPUs the ages were then 0.5 and 0.2 s. A few cheap events cannot hide dear ones.

**A critical source that kept up hid all other lag from the weights.** One small critical view thus ended the relief of slow workers. In the simulation a normal source was 12 s behind after 30 s, and is now under 2 s. Weights go by the worst lag again.

## What held

These ran with the first fix only, except the rows on ranks and bursts, which ran before it.

| Worst age in seconds | 0.5.0 | By prices |
| --- | --- | --- |
| A light source, while another's events get a hundred times dearer | 0.5 | 0.6 |
| The same, while a join starts to fan out a thousandfold | 0.7 | 1.1 |
| Live events beside four kinds of backfill | 1.4 | 0.8 |
| A critical source beside a background backlog of 8 million events | 2.7 | 0.8 |
| A rank over 150,000 changing groups, and their shares of a total. Both releases refuse most reads | 1.1, 4.0 | 1.4, 3.3 |
| From 10 to 400,000 events a second | 0.1 | 0.1 |
| The same just after any DDL, which is still so | 0.1 | 0.35 |

**A backlog** of 10 million events went into a count and 300,000 groups, three times in turn. The figures include all that has changed since 0.5.0, and most of the gain is probably not the steering's.

| CPU seconds | 0.5.0 | Now |
| --- | --- | --- |
| After a pause | 29.0, 26.9, 30.4 | 5.0, 5.8, 5.3 |
| From a cold start, with the start itself | 31.0, 39.6, 38.3 | 16.9, 20.6, 18.8 |

**Sources stayed in step** on three workers, and on five in groups, each with a serving node. The views were a union of two sources, a filter over it, and its union with a third, critical source.
All workers were stopped for 8 s, events got dearer, each coordinator was killed, the serving node was stopped, and all workers were killed. Each answer was checked against the producers' times, and the final counts were exact.
In groups the widest gap was 2.7 s, of the 3 s allowed. The three workers were in a backlog throughout, and showed no gap.

**The changed tests.** `CriticalSourcesTest` fails in three of its four cases if `CriticalShare` keeps nothing free, so it still tests that. The simulated reader forgets a limit with its partition, as both real ones do.

## Not tried, and not deleted

Far brokers, a nearly full disk, and hundreds of views or sources were not run. A burst of 900 MB in events of 90 KB killed no node, and neither release had read it after 16 s.

Nothing more was deleted. Without `CriticalShare` a critical source gets only half of the lanes. The tests of `IngestTrend`, `CostlyViews`, `SourceBacklogs` and `freeAmong` ask how a backlog came about and how it develops, which no price tells. That was read, and not tried.
