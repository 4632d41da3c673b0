# Coming back quickly

## The problem

After a restart of all nodes at half load, queries waited 18 s and tables were stale for 107 s. After a kill at 80% load, they were still stale 90 s later.

## Where the seconds go

Three nodes of one CPU and 3 GB each took a million events and 1,200 queries a second, into four views over 1.5 million keys. The machine was shared, and these are single runs.
All were killed, and started a second later. The times count from the kill.

| | First answer, s | Last over 2 s stale, s |
| --- | --- | --- |
| Before | 17 | 42 |
| With the cache of classes | 10.5 | 30 |
| And with 3 to 10 times the compilers' thresholds | 12.0 | 32 |
| With the cache, and replicas loaded at the lanes' priority | 9.4, 9.6 | 30, 37 |

The last row's runs had only about 5 s of log, against 20 s above, so they do not show that the priority gains anything.

**We had guessed that the log's replay was the cost. It took 1.8 CPU seconds, spread over 12.** Until the tables were fresh, a node spent 10 s in the optimising compiler,
4 s in the quick one, and 7.5 s in its lane. The compilers took over 40% of the CPU for 25 s, and the loaders, at the lowest priority, got 15%.
So what a restart costs is compiling, and the JDK cannot store machine code.

## The cache of classes

Only `cluster up` made it. Nodes that were started by themselves, and all in containers, never had it.

| Option | Verdict |
| --- | --- |
| Make it in each build of a checkout | It takes 12 s for each of two collectors. |
| Ship it in the release | It fits only the JDK that made it. The image has its JDK, and so makes both. |
| Have the JVM write it as the node exits | A node that is killed writes nothing. |
| **A node that lacks it has it made, after 30 s and at the lowest priority** | Chosen, in `ClassCache`. The file is renamed into place, since a node may start meanwhile. |

## A worker that returns

One of the three was killed for 10 s, at 1.7 million events a second. The brokers and clients filled their one CPU, so the lags say little.

- **It stayed at a tenth of its share for 23 s.** Its weight went by how busy its lanes were, as if all of that grew with the weight. Most of it was applying the others' deltas.
  `Weights` now takes a newcomer's least busy time as a floor. The first try simply raised a newcomer while it did not stand out. That gave cold code 30% within 3 s,
  and after the first cut it stuck at 14.
- **It fetched 25 s of deltas, many times its replicas' size, for 14 s.** Only the number of missed epochs had counted against sending the segments. Now their size does too, and it took 11 s.
  Backups keep the old rule, since they would otherwise upload whole replicas in most rounds.
- Members fetched stand-ins at full speed just when ingest was far behind. That haste is now only for a worker that is not at work. Three nodes have no stand-ins, so this was not measured here.

## The stall at a second kill

One of the three was killed for 6 s, and another 15 s after it. Commits stalled for 12 s, as [they had before](pacing-by-cuts.md). The first node was still loading, which took it 12 s and ended 6.4 s after the second kill.
It then fetched for 5.7 s. Until then each shard had one copy, so commits had to wait. Only a quicker return can shorten that.

## A leader that stutters

It was stopped for 0.7 s in each second, at a million events a second. The election took 0.5 s, and the new leader's cold code and its wait for the old one another 0.6 s.
The old one's second stop then had to end before its report could name it. Now a stop that is still going on counts, for a worker that has just reported one.
It was named 1.3, 1.5 and 2.4 s after the first stop, against 1.7 in one run before. The first commit came after 2.2 to 3.0 s, against 2.3, so **these runs show no gain**.
The rest is the new leader's cold code, which leaves its own lane little time.

To leave out every deposed leader at once would save a further 0.5 s. It was not built, since a single pause would then cost a node its work and its shards a copy.

## On five nodes

143799756 and d6ba2bfda took turns three times, on five nodes of one CPU each, at 2 million events a second, or 2.9 million for the kill. Four clusters shared 32 cores, and all answers that were checked were right.
**The runs were badly planned.** After a warm-up of only 48 s, most clusters had not yet caught up, and waited for that until the time limit cut their fault off. No restart of all nodes ended, and neither did a flapping worker or a starved leader.

| Freshness p99, s | Before | After |
| --- | --- | --- |
| The leader stutters hard | 8.9, 7.3, 7.6 | 5.4, 8.2, 8.3 |
| The leader flaps | 12.5, 16.3 | 19.2, 10.6 |
| A kill at 80% load | No run ended | 17.3, 21.6 |

**So both faults of the leader miss 3 s as widely as before.** The other nodes were mostly 80 to 97% busy, and the lag grew for 10 s or more. Why they take in so little meanwhile is not traced.
After the kill, the tables were last over 2 s stale 44 s after the node's start. In the other run they were still stale when it ended, at 48 s. The goal is 30 s.

## Not built: serving during the warm-up

A new cluster could answer 20 s sooner if its scratch cluster ran beside it, and stopped at the first real load. But a load that comes at once would then meet cold code,
which [cost 15 to 21 s of lag instead of 7 to 10](warm-up.md). `--no-warm-up` already offers that trade, and a restart never warms up.
