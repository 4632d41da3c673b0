# Bounding epochs, and cutting a backlog by time

**Problem.** After an outage, hours of events wait in Kafka. Read at full speed they would make one enormous epoch. A quiet topic would also
finish long before a busy one, so that sold items would show as in stock.

**Today** an epoch's budget of events follows from [measured prices](steering-by-prices.md), and sources advance together [by cuts](pacing-by-cuts.md). The design on this page adjusted the budget towards 0.4 s of work, and gave each epoch of a backlog
a latest record time. It calls that time the *horizon*, which has nothing to do with a replica's horizon in the store.

## Size

Our first plan was flow control by credits between each pair of workers, which bounds queues but not epochs. Here rows wait at their
receiver until the barrier anyway, so one bound does for both: each lane's events in an epoch, times the three epochs in flight. The leader
lowers that budget when an epoch's work takes over 400 ms, and raises it by half when it was used up quickly.

It measures until the seal and not until the commit. Otherwise a slow fsync, which smaller epochs do
not cure, would shrink the budget to nothing. It leaves out the wait behind earlier epochs too. With
that wait included, one slow epoch and the two small ones behind it took the budget from 152,000 to
16,000, for the lane that was trying to catch up.

While events trail by more than 3 s, epochs last 400 ms instead of 200, since freshness is lost anyway and a
longer epoch writes fewer rows for each event. I did not measure that apart from the other changes.

## Time

Each plan has a horizon: the oldest unread record time among the sources that meet in a view, plus a
window. A source that is paused, stopped or unreachable is left out, so a dead broker stalls no other
source. There is no horizon while nobody is behind, or a producer whose clock is a day ahead would wait
a day. A fixed window would take weeks over a sparse year.

The window decided the rate of a replay, which I had expected the budget to do. A trace of each epoch's
events by worker showed it. These are replays at the standard load with one worker killed, one run each,
in million events a second on top of the live load. The machines' speeds vary, and the last row also has
cheaper reads and scans, so the rows do not isolate the window.

| Window | Epochs | Backlog | Rate | Longest gap | What the trace showed |
| --- | --- | --- | --- | --- | --- |
| Doubles when reached, halves when far off (7eb8d8c) | 200 ms | 200M | 2.2 | not read | The busiest lanes were 80% busy. |
| The same, on slower machines | 400 ms | 80M | 1.6 | 1.75 s | The horizon went back and forth by 2 s. Five of six workers read nothing in every third epoch. |
| Three times the best recent epoch, shrinking by an eighth | 400 ms | 100M | 1.7 | 2.33 s | A lane with only one source left covered 4.5 s at once. The window jumped to 12 s, and all lanes filled their budgets together. |
| **A running mean of twice an epoch's progress**, with the oldest source read first (87d9a2d) | 400 ms | 200M | 3.9 | 0.92 s | |

The last row's rate has not been seen again. With TLS, on machines of which the slowest had half the speed of the others, two
later runs gave [1.96 and 2.22 million](balancing.md#levelling-in-a-backlog). The slowest worker's CPUs were 90% used, so the window was not the limit.

Three epochs' worth also let a quiet source run further ahead than the simulation allows. The window
still doubles if it binds twice running, for sparse history.

Lanes used to take equal batches from each source. Carts are half of all events and got a third of the
budget, so after a failover the lag went on rising for two epochs. Sources that share a horizon now give
their turns to the one that is furthest behind.

## A log that changes under us

Offsets alone do not show that a log was truncated and has grown back while no reader was open. The
commit record therefore also has each partition's leader epoch, and the broker checks it on the first
fetch.
