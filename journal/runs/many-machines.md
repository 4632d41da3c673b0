# Many machines

The code after release 0.5.0 had never run on more than one machine. [Sixteen nodes](sixteen-nodes.md) left three questions. **All three targets are missed,** except that commits resume within 5 s when a machine is destroyed. No checked answer was wrong, but most runs were ended before their check, and no large run kept three copies throughout.

| Question | Why one machine cannot tell | The smallest cluster |
| --- | --- | --- |
| Do 64 workers give 70% of the rate for each core of four? | They need 128 cores, and the loss is the wait for the slowest machine. Sixteen already showed 91%. | 64 machines of 2 cores, and one for the coordinators and the benchmark |
| Do 1,000 small workers stay within 2 s and 20 ms while a machine stutters, and is only that one left out? | Two hundred fill its cores, and all share one host's stops. | First 160 workers on 16 of those 64 machines. Then 100 machines, 3 coordinators, 2 serving nodes and 3 senders. |
| Does ten times the load fit 128 cores? | A quarter of it fills the machine. | 16 machines of 8 cores, and senders |

These are single runs on virtual AMD EPYC machines, with TLS and the built-in generator, by [the benchmarks' commands](../../benchmarks/README.md#many-machines). The network runs through tunnels on the machines' own cores. Seven sets of machines took **253 core-hours**. They differed more than any change did: their hosts took between 7 and 33 of the workers' cores, which is given as *stolen*. So only runs on one set compare.

## 64 workers

| Set | Code | Million events a second | Stolen | Check, and copies |
| --- | --- | --- | --- | --- |
| 1 | 143799756 | 18, in seconds 10 to 30 | 14 | Right. The benchmark's reserve of disk space ended it early. Copies were missing only afterwards. |
| 2 | With moves saved up | 26, in seconds 35 to 55 | 8 | Not checked. One worker was left out. |
| 2 | **Release 0.5.0** | **40,** in seconds 25 to 45 | 7 | Not checked. All copies. |
| 2 | With moves saved up, epochs twice as long, two unsealed and no machine relieved | 31, in seconds 40 to 60 | 9 | Not checked. All copies. |
| 3 | With epochs twice as long (5b36ada50) | 15, in seconds 60 to 90 | 14 | The check did not end in 200 s. Three workers were left out. |
| 3 | Ten clusters of four, side by side | 1.7 to 4.4, with a median of 3.0 | | Five checks ended, and were right. Nine kept all copies. |

On set 3 that is **31%** for each core, where the coordinators' machine lost 5.5 of its 8 cores. The fours of set 1 were lost to a mistake in our script. Each worker was offered 3 million events a second in set 1, and later 1.5 million, or 2.5 among four.

**This code takes a backlog on 64 workers more slowly than 0.5.0.** Epochs now end on cuts, so all partitions go at the pace of the slowest reader.

- In set 1 half of the epochs were empty. A partition that moves stops all others until its commit, and some weight changed every second. Many workers now save their moves up, for up to 10 s. That leaves about three empty epochs in 25, and a slow reader keeps its partitions for longer.
- Stage 1 took the median worker 200 ms and the last 450 to 700. The last was mostly one of about eight machines.
- An epoch took one cut, of 19 million events, whatever its budget, since two did not fit. Lanes spent 1.3 µs on an event, and 0.5.0's 1.0.
- Longer epochs showed no clear gain, and let one starved worker take 4 s. They went out again in fd8438720.

We blamed the moves, but [the simulation](../uneven-workers.md#slow-readers) later showed that they cost little.

## 1,000 small workers

First, 160 workers ran on 16 machines of set 1. They needed 57 s to become fresh, rolled back twice for cuts that were none, and then trailed by 0.3 to 0.9 s. Our script ended them before their check. [The changes](../starved-machines.md) follow from that run and the first below.

All runs had 1,024 shards, 2.5 million events and 50,000 queries a second. The stuttering machine was stopped for 0.3 to 0.7 s in every 1 to 2.

| Run | Stolen, of 200 | What happened | Check |
| --- | --- | --- | --- |
| 1, before machines were relieved | 13 to 19 | 0.5 million events a second, and 25 generations. | Ended after 2 minutes |
| 2, with relief for 30 s | 8 | Fresh after 45 s. Then the lag, taken every 5 s, was 0.5 to 1.6 s, and twice 3 s, just after the stutter began. Queries' p99 over 5 s was 100 to 490 ms. One rollback for a full heap, in the first catching up. | Ended after 3 minutes |
| 3, fd8438720, three serving nodes | 33 | More machines were starved than may be relieved, and they took turns every 2 s. The lag reached 68 s. A full heap rolled back four times, and **`item_stock` was suspended.** | Ended after 2 minutes |
| 4, d3dcd1f86 | 22 | See below. | 41 million rows, 38 audits and 114,000 answers were right. |

After run 3 one question was added: does bounding an epoch by the fullest shard keep views from being suspended? Only about 200 readers can overrun one shard, so it took the same size of cluster.

| Run 4, five minutes with a stuttering machine | Result | Target |
| --- | --- | --- |
| Events a second | 2.52 million | 2.5 million |
| Freshness p50 and p99 | 1.4 and **18.6 s** | p99 within 2 s |
| Queries | 49,200 a second. **1.6% failed,** since a serving node was catching up, and the median was 8 to 9 s from when they were due. | p99 within 20 ms |
| Without a commit after a machine was destroyed | 3.4 s, and about 3.5 in run 2 | 5 s |
| Rollbacks from the load's start, without a fault of ours | Eight: three for a slow hand-over, one for a silent worker, and four for a full heap | |
| Workers that led shards | About 870 | |

In its last minute an epoch's steps ended after these milliseconds, for the median and the last worker: read 9/105, exchange 185/295, first stage 204/360, seal 208/427, sync 240/450, commit 540.

**Who was left out.** In run 2 the stuttering machine was named whole after 2.4 s, and stayed out. The others that were named for standing still were mostly losing about a core to their hosts. Healthy workers were named for slow links at a cold start, when a first ping includes a handshake.

**Queries.** With 25,000 queries a second on a serving node, the kernel's own round trips had a p90 of 24 and 46 ms. So this network cannot show 20 ms. In run 4 the serving nodes lost up to 3.5 of their 8 cores.

What is open, the worst first:

1. **A hot shard still overruns a small heap in a backlog.** `HeapPacing` goes by the last epoch alone, and by its busiest reader. No view was suspended in run 4, but four epochs failed, each within a few epochs of another rollback.
2. **A rollback takes 2 to 5 s and leaves a backlog,** in which these workers have little to spare.
3. A cold start leaves the tables 5 to 25 s behind, since small workers do not warm up.
4. A change of a relay costs an epoch about half a second, probably for its handshakes.
5. The timer that measures standstills takes 7 to 10% of a small worker's CPU time.

## Ten times the load

The machines had at most 8 cores, too few for a serving node at this rate. So sixteen each ran a worker and a gateway, three also a coordinator, and eight more sent the queries on 40,000 connections. This is d3dcd1f86, for 90 s.

They took in **13 million** of the 25 million events a second, were never fresh, and missed most queries. All 42 million rows were right. Of the 128 cores, 66 were busy and 21 stolen. Workers were left out for slow links again and again, with at least four rollbacks and a change of leader. So that rule should not name anybody while all links are loaded alike. Release 0.5.0 took in 20 million on other machines.
