# Testing rankings without lockstep

A model that had not written [the reviews](../rankings-without-lockstep.md) or [the shorter routes](../shorter-routes.md) tried to break them.

## What broke

**One user could roll all tables back every 7 s.** A view can miss a review only a few times, but a new view starts afresh. A loop created a ranking, filled its table twice, waited 6 s and deleted the leaders.
On three real nodes that gave 7 rollbacks in 60 s. Another table's writes, which took 24 ms at the median, waited up to 1.1 s, and none failed. Now a miss is followed by ten minutes of reviews, which is how release 0.5.0 ran every epoch.
A new leader starts that count afresh.

**`WritesInDoubtTest` failed in 3 of 16 seeds,** and the product was right. The test moved all clocks by 3 s in each epoch, but an epoch's time stays within 1 s of what the other coordinators last said, which they do every 300 ms.
In exactly those three seeds, the last epoch before the read leapt by 17 s, which puts any write in doubt. In 8 of the other 13, under 16 s had passed by the read, so that it proved nothing. The test now waits for each of two jumps of 12 s, and passed with 24 seeds.

With eleven rankings over one table, ordinary rewrites and deletions of its rows had caused 8 such rollbacks in 100 s.

**The test of pins beside a view that is behind still rested on luck.** Its three driven seeds must read a pin while the view is behind, and 6 of 10 new seeds do. So one change of the messages' order in sixteen would have failed it.
It now plays three seeds at a time until one has. Without the driving, 3 of 7 new seeds got there, so the lower share that was seen after the reviews does not look systematic.

## What held

| Tried | Result |
| --- | --- |
| Release 0.5.0 builds eleven rankings and fills their table three times. This build opens the folders, and clients delete, negate and tie the leaders, write NULLs and 100,000 rows, empty the table and replace views. There is `OFFSET`, and a ranking over a ranking and over a join with one. | Two runs of 100 s on three real nodes. A view equalled its query in the same transaction 15,763 times of 15,763, through 11 missed reviews. The first run's deletions by rank were refused, since they used a subquery. |
| `LeaderboardTest` under faults and moves, with five more rankings whose stages interleave, on 4 to 12 workers, mostly in groups. The ten minutes were set to zero, so that misses went on. | 24 new seeds pass. CI now has those rankings too. |
| The cluster's simulation in groups, and beside a view that is behind | 42 new seeds pass. |
| Reading the routes for a stage that is skipped, joined or overflows on the word of fewer workers | No counter-example. |

Not tried: groups on real processes, more than 512 shards, a ranking that is slowed or suspended, sinks of rankings, and a miss on a cluster of more than twelve workers.
