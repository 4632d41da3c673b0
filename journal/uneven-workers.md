# Backlogs and cold starts on many uneven workers

**Problem.** [Many machines](runs/many-machines.md) and [sixteen nodes](runs/sixteen-nodes.md) did worse than before in four ways. Healthy workers were left out for slow links. A hot shard overran a heap. Sixteen nodes took 19 to 33 s to become fresh, not 12. And 64 workers took a backlog at two thirds of 0.5.0's rate.

**The figures here are from the simulation or a model, in single runs. Nothing was run again on many machines.**

## Links that were only loaded

A ping queues behind the rows and the control loop's tasks, and a first one behind a handshake. A worker's worst link was compared with the median of all links, so under load chance named somebody. `LoadedLinksTest` has the three cases, and each named a worker before.

| Option | Verdict |
| --- | --- |
| Ping on a connection of its own | It would miss a narrow link, which passes small messages. |
| Compare with the median worker's worst link | With two bad machines everybody's worst link is bad, and nobody is named. |
| Count no link while the lanes are busy | In the bad runs the lanes took under half of the CPUs. Gateways and tunnels had the rest. |
| **Allow for each end's own load** | Chosen. `LinkLoad` adds up how late the control loop's timer is, and what the worker's rows and deltas would take at a gigabit a second. A link is allowed three times that. |

So a worker that sends and receives over about 30 MB a second is never named for a link. If its network is what limits the cluster at that rate, the operator has to see it in `tidemark.epoch_steps`.

A young process's links count only if their delay is mostly distance. We first subtracted the queued part instead. That named a far worker 0.4 s later, after an epoch had hung on it, and `CatchingUpTest` failed.

## The hot shard

`HeapPacing` scaled the last epoch's busiest reader by the fullest shard's share of the heap. That left no bound after an epoch without rows, a far too high one after an epoch in which one reader had begun, and none for a new leader. All three are likely just after a rollback, which is when the heaps overran.

| Option | Verdict |
| --- | --- |
| The lowest bound of the last few epochs | A quiet spell still lifts it. |
| Divide a bound on all events by the readers | A hot partition among 200 would be held back for good. |
| **Fall at once, and rise only by the events of an epoch that fitted** | Chosen. It begins at a million events among all readers. |

`ManyWorkersTest` has the cases. The simulation does not overrun heaps. Events that suddenly all go to one shard still can, since readers have no bound for each shard.

## Short epochs for sources that waited anyway

Epochs are kept to 0.25 s, and do not queue, while a far lighter source has views of its own. That holds for 10 s after it was last seen. But a light source that a view ties to the heavy one ends on the same cuts, and waits for the whole backlog. Such epochs only left the lanes half idle, and the more so once sixteen workers' epochs lasted 160 ms instead of 80.
A source that ends on one cut with the heaviest now does not count.

| Simulated | Before | With epochs of 80 ms, as at 143799756 | Now |
| --- | --- | --- | --- |
| Sixteen workers whose code is four times slower at first: seconds until the lag stays under 2 s | 18 | 9 | 8 |
| The worst lag, s | 5.8 | 2.8 | 2.6 |
| Three workers at half load whose readers stall for 2 s: seconds to catch up (`SteeringTest`) | 17 | | 4 |

The middle column also moved partitions at once, and paced from a lag of 1 s. The main job's sources differ by less than the factor of ten, but a backlog counts towards it, so one that is late alone for one epoch can start those 10 s. **That this happened in the real runs is a guess.** In two cold starts of the main job on three nodes that shared four CPUs with Kafka, all sources were late together and it did not happen.

## Slow readers

Twenty-four simulated workers had one heavy and one light partition each, and four shards. Reading and the first stage cost the same. Three workers were 1.5 or 3 times slower, by chance for 0.7 s at a time. A hop took 40 ms. The figures are percent of what 24 sound workers' lanes could do.

| | Over 35 s | In the last 20 |
| --- | --- | --- |
| No view ties the sources, so slow readers fall behind | 55 | 64 |
| Tied, before | 44 | 54 |
| … with weights that fall from 30% busy, not 60% | 44 | 49 |
| … with cut weights held for 30 s of backlog | 46 | 54 |
| … with both | 49 | 57 |
| … with both, and no moves saved up | 45 | 51 |
| **Tied, without the short epochs** | **48** | **56** |
| … with both changes to the weights | 52 | 60 |

- **Moves are not the main cause.** We had counted empty epochs, but they are short. A round of moves cost about 250 ms, which is 2.5% when 64 workers move every 10 s. Real commits take longer, so there it may be 10%. A new reader that begins at the planned ends was not built. It would also need a rollback whenever the old one fell short.
- **Only tied sources end on cuts already,** or those with a watermark. The main job's three are all tied.
- **A partition cannot be divided.** A slow worker keeps its only heavy one until its weight is about 20, and whoever takes it then reads twice the others' share. Each epoch waits for one of the two. 0.5.0's epochs ended wherever the readers were.
- **Weights swing.** A slow worker that has lost its partition looks idle, and gets it back. The two changes to the weights damp that, and are in the commit "Try to hold a slow worker's weight down through a backlog". They went out again: 4 points in one model do not justify keeping a cold newcomer down for 30 s.

What is left of R142 is to give a topic several partitions for each worker, or to let two workers read stretches of one partition in one epoch. Cuts would allow that, since the stretches' ends are known.
