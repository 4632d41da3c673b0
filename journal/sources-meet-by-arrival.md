# Sources meet by arrival: the gate

## The problem

Backlogs were read in step by record time, and nothing checked the result. With a producer whose clock was a minute fast, a critical view showed
deliveries 21 s ahead of sales after a backlog of 20 s. Stray times, late batches and a held source did the same (R94, R111). Each fix had added a guess about the times.

## The decision

The leader asks all logs for their readable ends five times a second. The answers of one round are a **cut** (`CutTaker`). Each commit lists the pairs of sources that are
apart (`AlignmentGate`, `Skew`), by its offsets and the cuts alone. So a fault in planning or reading can cost a refusal, but no wrong answer.

A source S is ahead of L unless one of these is known:

1. L has read a whole cut that holds all that S has read.
2. L keeps up: it lacks nothing that is 2 s older than the epoch's opening, or than the cut that holds S.
3. S was not ahead in the epoch before, and neither has moved. Without this, a broker's outage would refuse views in which nothing changes.

## Options

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Tolerance in a backlog | None | 2 s of arrival. In a trial R94's script still failed, since it writes an hour of history within that. |
| What is judged | Ordered pairs of sources | The span from a view's earliest to its latest cut. It refuses a view whose second source is idle, whenever the first is between two cuts. |
| What a commit stores | The pairs | An error for each view, as in the trial. A dozen rules of the planner take such an error for work that is left, and a view's option, a pause or a new view could not be applied to a stored verdict. |
| Rule 3 | Neither has moved | Only S has not moved. That is sound, but a light source that took a whole burst within the 2 s would stay ahead for all of the heavy one's backlog. |
| Slow answers | Left out after 1.8 s, in rounds that overlap | After 200 or 500 ms. [Brokers that are far away](runs/tested-cuts.md#far-brokers) then give no cuts. |
| The record's shape | For each source, stretches of cuts with equal ends | One list of cuts. A source that is paused for a day would thin out the cuts of all others. |
| Thinning | Keep the numbers that a power of two divides | Drop the closest neighbours. Two sources would then keep different cuts. |
| The cuts' times | The monotonic clock, for recent cuts only | Wall times in the log. A clock that falls makes an old cut look new. |
| Between two cuts | The read waits for the commit that ends the skew | Serve the view at an older epoch: a query reads one epoch. Hold back all epochs: unrelated views would be stale. Poll: an aligned epoch can be shorter than the period. |
| How long reads wait | The first 10 s of a skew, or 3 s if the source is unreachable | 10 s for each read. In a long outage every dashboard would hang, and every transaction too. |
| Where the option counts | In the view in which two sources come through different inputs | In every view over both. An index or a sink could not opt out. |

Every fourth cut is logged if it has news, so a new leader lacks at most 0.8 s more than the time without a leader. The record holds about 4 MB of offsets.
A source whose registry is down still gives cuts, since its readers may well go on.

An epoch of 0.5.0 or earlier has no verdict. Its sources count as in step only if each was fresh within 2 s at its commit, for its own reads too. At first it was enough that they were equally fresh, which missed a skew inside a backlog that nobody had watched.

## What it costs in availability

- After an outage of the whole cluster, or a restore, no cut lies inside the backlog. Views over several sources are refused until the first new cut is reached.
- A stopped or unreachable source makes those views unreadable once another of their sources has moved on.
- After the `RESUME` of a source whose partners went on, they are refused until it has caught up.
- A transaction's first query waits for up to 2 s while any view is between two cuts, since its later ones could not.
- While all keep up, the list of skews is empty and a read does nothing more than before.

The main job ran once from Kafka on three nodes that shared three CPUs, at 40,000 events and 800 queries a second, with plans that end on cuts. No query was refused, and all answers were right.

| Fault | Commits stalled | Fresh after | Longest query |
| --- | --- | --- | --- |
| The leader is killed | 2.8 s | 4.9 s | 343 ms |
| A follower is killed | 1.5 s | 3.9 s | 125 ms |
| All are killed, and commit again after 24 s | 24 s | 31 s | 18.9 s, from when it was due |

In the last, reads waited for the first new cut for about 7 s, which is within their patience. A longer outage gets refusals. The full load was not run.

## Tests

`SourcesInStepTest` has R94's, R111's and the fast clock's cases on Kafka. `SkewTest` has pins, sinks, backups, restores and the switch. The simulation's referee compares the arrival of
events at every epoch that can be read, and still checks the rows of those that cannot. The fault checker has the promise "Sources in step".
