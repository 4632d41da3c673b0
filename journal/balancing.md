# Moving work off a slow or hot worker

## The problem

An epoch ends when its slowest worker does. Each worker has a weight, which sets its share of the
partitions and of the shards' leads, and below 40 of the copies too. Every change is a new generation
and costs a pause, so the question is when to make one. All runs here are at the standard load, on
virtual machines whose speeds differ by up to a factor of two and drift within a minute.

## Giving work back

| Rule | A worker at a quarter of its speed |
| --- | --- |
| Half as much again, whenever its lanes are under 60% busy (7eb8d8c) | Relieved in 7 s, and fresh. 30 s later it was 29% busy at weight 21, got 39 and all its copies back, and fell 9 s behind. |
| **The weight at which it would be as busy as the others** (bb3895e) | Relieved once, raised once to 33, and stayed fresh. |

Room is no evidence that a node has recovered, since relieving it is what made the room. Being less busy
than the others is.

## When to take work away

In a backlog the slowest machine was 85 to 95% busy and the others about 62%, so I expected a quarter more
throughput from levelling them.

| A worker over 80% busy is relieved if the others have less than | Result under twice the best input |
| --- | --- |
| 80% of its load | Ten generations in 100 s, at 2.9 to 5.9 million events a second. One worker ended at weight 36 and 25% busy. |
| **Half of its load** (702e002) | No change of generation. |

After a handover, whoever inherits trailing partitions is fully busy for some seconds, and looks like the
next bottleneck. Judging mild differences would need loads over half a minute, and every handover risks
the second between commits that a replay is allowed. So a cluster of unequal machines still runs at
about the pace of its slowest.

A build fills the lanes on purpose, and once had a healthy worker relieved. Relief now needs live events
to be waiting.

## Hot keys and shards

I expected these to need moves, and they need none at this load. Events are combined before the exchange,
so a hot key is one row for each lane and epoch. With half of all events on 50,000 items of one shard, its
leader's lanes were 32% busy and the others' 17 to 26%.

## Copies on their way

While a returning worker fetched its copies, a stage on the senders took 900 ms for 200 ms of CPU time, and
commits stalled for 2.3 s. The thread that sends copies ran above the lanes, with two CPUs for all of them.
It now runs below them (6e8b518).
