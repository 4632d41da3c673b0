# Losing a machine under load

**Problem.** [Moves at a barrier](moving-work.md) had been timed only in simulation and in overloaded runs. On separate machines under load,
the loss of one worker turned out to cost little. Code that was not yet compiled, and hot partitions, cost much more.

**Today.** A recovery deals the partitions out by their cost. A starting worker warms up by running the views on real events while it loads
its replicas, which this page calls *rehearsing*. After a power cut, the first workers to load wait for the last.

Unless stated, the runs here had five virtual machines with 4 cores and `--memory 12g`, with TLS, and two more for Kafka and the load. Events were untidy, half of each topic's went to
one partition, and there were 8,000 queries a second. All answers were right in the runs at 1.2 million events a second or more. The verdict of the run at 0.8 million was not kept. [Performance](../docs/performance.md) has the final figures.

## After a power cut

All machines lost power for 5 s at 1.2 million events a second. Times count from the processes' start.

| | The generation begins, s | It brings its first events after another, s | Fresh, s |
| --- | --- | --- | --- |
| Before, at only 0.8 million a second | 8.0, without one worker | 2.8 | 27 |
| Waiting for the last worker to load | 7.2 | 3.8 | 38 |
| The same, with each lane kept on one CPU | 8.1 | 3.5 | 33 |
| **Rehearsing meanwhile** | 8.1 | 2.0 | 23 |
| The same, with no work moved while far behind | 8.0 | 1.4 | 24 |
| The same, with work moved a third as often | 8.6 | 1.8 | 24 |

Each row is one try. The last three also have a few unrelated changes, so the rehearsal may not have earned the whole gain.

- **A worker missed the first generation by 0.1 s.** It had to fetch every replica from the others, and led nothing for 8 s of the backlog.
  Cold workers now wait up to 6 s for those that load.
- **A healthy worker read no partition for 20 s.** The likely cause is that its cold Kafka client took over a second to make contact, which counted as being cut off. The first contact now gets 1.5 s more.
- **Small first epochs gain nothing.** Six nodes on 3 CPUs each of one quiet machine were fresh 23 and 21 s after their start with them, and 21, 23 and 19 s without. A third run with them timed out before it reported.
  A lane reads for only as long as an epoch is open, so cold code makes small epochs by itself. They are gone.
- **A class cache for ZGC** took one node's start from 4.4 to 3.4 s on a busy machine. It would need a step at installation, and was not built.

## Hot partitions

A partition that is more than a fair share never moved. With a number of workers that divides the number of partitions, the first partition of every topic starts on the same worker, so hot ones could
stay together for good. Now only a worker's hottest partition stays.

A new leader knew nothing of what partitions cost. It now takes that from the offsets of the last commits. All readers seek back in a recovery anyway, so it is the one moment
at which any number of partitions can move for free.

One worker still reads the whole of a partition. Splitting it by offsets would make the leader fix each epoch's ranges in advance, so that a slow reader would hold up the barrier. That was not built.

## Wrong guesses

- **Balancing in a backlog slows it down.** Weights swung between 16 and 100 while a backlog drained, but with the rule turned off it drained no sooner.
- **The lanes are busy, so the cores are.** Lanes that were in a task 50 to 60% of the time had a CPU for 20% of it. They waited for one about as long as they ran, or longer, on machines that were half idle.
  Keeping each lane on one CPU about halved that wait on all five machines, but made no difference to the lag that one try could show. It was not kept.
- **The first runs measured the engine.** They measured the load's own machine, on which a new gigabyte of heap took up to 5.6 s of page faults. Its heap is now touched beforehand.
- **The runs were at 70% of the best rate.** A cold cluster drained 1.8 million events a second, but a later build drained up to 4.0 million. The highest load, 1.7 million, was all that the load's machine could send, and in two runs it fell seconds behind.
