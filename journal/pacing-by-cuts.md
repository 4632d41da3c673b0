# Pacing a backlog by cuts

**Problem.** [The gate](sources-meet-by-arrival.md) serves a view over several sources in a backlog only at epochs that end exactly on a cut. But an epoch ended when its barrier came, wherever the readers
then were. A first trial only gave each plan a cut as its limit, and sized the steps by whether the last had been reached. It took up to twice as long to catch up as pacing by record time, and was
refused for half of that time.

## Options

| Option | Why not, or why |
| --- | --- |
| Limits alone, as in the trial | A step that is too long misses its cut, and one that is too short leaves the lanes idle until the barrier. No size avoids both. |
| The leader closes an epoch when all workers report that they are there | Lanes idle for a round trip in each epoch, which through relays is up to 0.3 s. Not built. |
| Cuts all the time | Each event would wait for the next cut and the next plan, about 200 ms. Not built. |
| **The barrier waits in the worker** | A lane reads on until its ends are reached, and the next plan is already in its queue. Every epoch is exact, and no lane idles. |

## The design

- **A stride** goes to the furthest cut that fits the busiest worker (`Stride`). The leader closes such an epoch after 32 ms, while fewer than two are unsealed, so the workers' speed sets the pace.
- **What fits is measured** (`ReadingCapacity`). Each worker reports which share of its room in bytes, or of its time, the epoch's offsets took. Plans use 80% of that, beside what other sources took (`LaneShares`).
- **The wait is bounded** (`ReadingTime`): by the budget and the room of all lanes, by twice the epoch's deadline, and by half of it without an event.
- **After an epoch that fell short,** and while a partition rests between two readers, plans keep their ends. After 3 s without progress a source holds nobody back (`Shortfalls`).
- **Where no cut fits,** every partition goes the same share of its way. This stands in for what record times did for the state of windows and interval joins. It assumes that the partitions' rates kept their
  proportions during the outage. If they did not, state grows by the difference, and no answer changes. Backfills were never paced by record time, and are not paced now.
- **Who goes on alone** is as before (`SourceAlignment`), by cuts instead of times. Holding all tied sources together always would make a light source's own views stale for as long as a hopeless view holds its partner.
  A light source does wait [in a spike](runs/tested-cuts.md#a-spike-in-one-source) of its partner.

## Figures

`cb1196576` and this design ran in turn on 32 AMD EPYC CPUs, three times each. Every answer was right.

    bin/tidemark bench failover --nodes 5 --engine-cores 10 --rate 1500000 --connections 2400 --samples 0 --kafka-dir /dev/shm \
      --warmup 15 --every 17 --away 6 --fault PAUSE_SOURCES,PAUSE_ALL,KILL@worker,KILL@leader

| Each fault lasts 6 s | By record time | By cuts |
| --- | --- | --- |
| Best rate over 3 s, million events a second | 4.0, 4.2, 4.1 | 4.8, 4.6, 4.7 |
| **All sources paused:** fresh after, s | 5.7, 4.5, 4.8 | 3.1, 3.3, 3.1 |
| Longest query, ms; none was refused | 119, 105, 117 | 119, 96, 104 |
| **All nodes paused,** which nobody watches: fresh after, s | 4.3, 3.7, 4.1 | 1.6, 1.7, 1.6 |
| Longest query, with the pause itself, s | 6.3, 6.3, 6.2 | **7.0, 7.8, 6.9** |
| Refusals | 492, 950, 96 | 120, 584, 593 |
| **A worker killed:** worst lag, s | 1.5, 1.0, 0.7 | 0.8, 1.0, 0.7 |
| Longest query, ms; none was refused | 121, 131, 133 | 130, 139, 127 |
| **The leader killed:** worst lag, s | 1.9, 1.0, 1.6 | 1.1, **2.7**, 1.0 |
| Longest query, ms; none was refused | 373, 168, 176 | 300, 236, 179 |
| CPU seconds per million events | 5.02, 4.38, 4.59 | 4.55, 4.82, 4.42 |

The second run by cuts waited 60 s for its host's CPUs, and the others 1 to 15 s. Its lag passed 2 s while the killed leader came back, and was under it for good 18 s after the kill.

So in a watched backlog the cuts cost no availability. After an unwatched outage, reads of the joined views wait until it has been read, which here took about a quarter of its length. They are refused once that takes over 10 s.
We did not measure apart how much of the gain comes from the queue of plans, and how much from dropping the work on record times.

The main job ran at the full load likewise, with every answer right:

    bin/tidemark bench failover --engine-cores 8 --rate 2500000 --connections 8000 --samples 0 --kafka-dir /dev/shm \
      --warmup 40 --every 15 --away 6 --fault KILL@follower

| Three nodes | By record time | By cuts |
| --- | --- | --- |
| **Cold start:** worst lag of the samples, s | 5.3, 2.8, 3.0 | 3.2, 4.2, 2.1 |
| Queries' p99 in the worst 5 s, s | 0.73, 0.61, 0.78 | **0.90, 1.77, 0.79** |
| **Calm,** from 25 to 40 s: cores busy | 6.1, 5.5, 5.5 | 6.2, 5.6, 5.2 |
| Queries' p99 in the worst 5 s, ms | 14.5, 8.2, 6.7 | 9.4, 7.5, 6.1 |
| **A node killed:** worst lag, s | Lost, 1.7, 2.5 | 1.8, 1.2, 1.3 |
| Longest query, ms | Lost, 68, 87 | 111, 71, 67 |
| **A second one killed:** worst lag, s | 16.3, 16.5, 18.9 | 1.5, 15.6, 14.5 |
| Fresh after, s | Lost, 36, 40 | Stayed fresh, 34, 33 |
| Refusals in the whole run | 3,459, 0, 0 | 0, 0, 0 |
| CPU seconds per million events, with the faults | 2.76, 2.78, 2.82 | 2.71, 2.68, 2.70 |

The second kill came about 15 s after the first. In five runs, of both builds, commits then stalled for 12 to 13 s, probably because the first node was not yet back. In the sixth it hit the same node.
Our time limit cut the first run's table off.

## What failed, and wrong guesses

- **Starting at the budget of events.** That is 100,000 for each lane until it has been binding once. Slow readers got three plans that were far too long, and a plan cannot be taken back, since the light source is there at once.
  A stride now grows at most eightfold from what was read before.
- **Timing only the wait after the barrier.** An epoch that was mostly read while it was open seemed cheap, and the next one fell short. The time now counts from the epoch's start.
- **Rounding each step up.** A partition with an event every 3 s gained one at each step, and ran 5 s ahead. Shares now count from where the way began.
- **Judging only the sources that are read.** Of two `RESUME`s in a row, the first would let a light source read its whole backlog, and the view would be refused until the other had caught up. Sources now wait 2 s for each other.
  A person who takes longer between the two statements still gets that refusal.
- **Letting a source go on alone only once it had events.** A quiet one that was far ahead got paced in the meantime, and then counted as a part of the backlog.

## What is left

Cold nodes cut the budget to its floor, and one cut then takes several epochs. Three nodes on four CPUs, with Kafka and the load, had reads wait for up to 1.9 s in their first ten seconds.
A pause of one source after the other in the middle of a backlog had them wait 1.7 s, before sources waited for each other then too. No cluster with groups was measured.
