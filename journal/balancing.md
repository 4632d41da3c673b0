# Moving work off a slow or hot worker

**Problem.** An epoch ends when its slowest worker does, so work must move off a worker that is slow or has a hot shard. In release 0.1.0
every move was a new generation and paused all commits, so the question was when a move was worth its pause.

**Today.** Work [moves at a barrier, under one rule](moving-work.md), and costs no pause. That has replaced all four rules on this page. The
figures here show what they were worth, and the present tense below is that of release 0.1.0.

In that release each worker's weight set its share of the partitions and of the shards' leads, and below 40 of the replicas too. All runs
here are at the standard load, on virtual machines whose speeds differ by up to a factor of two and drift within a minute.

## Giving work back

| Rule | A worker at a quarter of its speed |
| --- | --- |
| Half as much again, whenever its lanes are under 60% busy (7eb8d8c) | Relieved in 7 s, and fresh. 30 s later it was 29% busy at weight 21, got 39 and all its replicas back, and fell 9 s behind. |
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
next bottleneck. So relief is only for large differences.

A build fills the lanes on purpose, and once had a healthy worker relieved. Relief now needs live events
to be waiting.

## Levelling in a backlog

That left unequal machines at the pace of the slowest. In a replay one worker's lanes were 88% busy, one's 77% and
four at about 50%. Levelling (48daa8e) avoids the ten generations in three ways. It ignores the first 4 s of a
generation. It sets all weights at once, scaled to the median worker, so they can rise as well as fall. And it
watches twice as long after each change.

| Replay of 200 million events, same machines | Drained in | On top of the live load | Longest gap | Levellings |
| --- | --- | --- | --- | --- |
| Relief only (f0154f2) | 104 s | 1.96M/s | 1.10 s | |
| **With levelling**, and epochs a tenth shorter (9933440) | 92 s | 2.22M/s | 1.22 s | 3 |

I had predicted 45% more in all from the loads, and got 7%. The loads were level for a while, at 65 to 90%, but the
slowest machine was another one 15 s later. Replicas and point reads do not follow a weight either.
It stops at 16 members, beyond which a worker has too few partitions for its load to show its speed.

## A slow disk

One worker's disk is capped at 10 MiB and 100 operations a second.

| Rule | Result |
| --- | --- |
| Only the lanes' load counts (f0154f2) | Never relieved, since all lanes idled. The cluster took in 0.3 to 1.1 million of 1.5 million events a second, until Kafka deleted what it had not read. |
| The time spent in fsync counts as load (b0f0b78) | Relieved in about 12 s, and twice more, down to 7 replicas. It then looked idle, got its work back, and stalled commits for 3 s. |
| **One step to a token share, kept for 10 minutes and then twice as long** (4f5b471) | Relieved within 8 s, and left there. |

I had assumed that a disk's load is proportional to its replicas. A throttled disk is instant below its cap, so nothing
but a new trial shows whether it has recovered. The worker is also left out of commits for 15 s, or they would
wait for it until its replicas had moved. Its shards have two replicas meanwhile.

## When several workers are slow

One run had two machines that were two to three times slower than the rest on and off, then the slow disk, a restart, and a
worker at a quarter of its speed. The lag stayed above 2 s for 150 s, and reached 13.6 s. Balancing made it worse:

| What went wrong | Change |
| --- | --- |
| Relieved workers idle, which lowered the others' mean load, so each healthy worker was relieved in turn. | The mean is by weight (213db07). |
| A weight below 20 gave up nearly all replicas, and three workers ended up with 230 each. | Only a slow disk does (213db07). |
| Of several workers that an overdue epoch waited for, the first by name was dropped. | The busiest is (213db07). |
| Relief waited 20 s for another worker's replicas to stop moving. | It no longer waits (46f3b43). |
| All six weights ended below 40. | The highest is scaled back to 100 (46f3b43). |
| Later, during one build, a machine got its replicas back and lost them three times. | The wait doubles with each relapse (e721950). |
| In a flood, levelling took a worker with few replicas for a fast one, and gave it all back. | No replicas come back during a backlog (b9f7708). |

With all of these, a worker at a quarter of its speed was borne within 18 s. But unsteady machines are not solved. A spike
with a hot shard saw ten handovers in 160 s, and its last stale spell, 38 s after the spike, followed replicas going back to a machine that
then slowed down again. A flood of five minutes had 13 handovers, and gaps of up to 2.3 s between commits. Moving replicas
costs CPU on the very machines that lack it. I would next let a slow CPU keep its replicas and lose its point reads instead.

## Hot keys and shards

I expected these to need moves, and they need none at this load. Events are combined before the exchange,
so a hot key is one row for each lane and epoch. With half of all events on 50,000 items of one shard, its
leader's lanes were 32% busy and the others' 17 to 26%.

## Replicas on their way

While a returning worker fetched its replicas, a stage on the senders took 900 ms for 200 ms of CPU time, and
commits stalled for 2.3 s. The thread that sends replicas ran above the lanes, with two CPUs for all of them.
It now runs below them (6e8b518).
