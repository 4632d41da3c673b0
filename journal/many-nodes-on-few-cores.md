# Many nodes on few cores

**Problem.** Two hundred small nodes took 20 to 24 cores for 500,000 events and 10,000 queries a second, against a goal of 8. Sixteen
nodes on 16 cores were never fresh at the full load.

**Today.** The 200 nodes are fresh, with a p99 of 0.8 s, on 16 cores. **The goals of 8 cores and of a query p99 of 20 ms are missed.**
The 16 nodes became fresh in one run, but **missed all three of their goals.**

## 200 nodes

Three runs on 32 quiet cores, each of 15 s after 40 s of warm-up, with every answer right:

| | Run 1 | Run 2 | Run 3 | Goal |
| --- | --- | --- | --- | --- |
| Fresh after | 24 s | 21 s | 12 s | |
| Freshness p99 | 804 ms | 796 ms | 800 ms | 1 s |
| Cores | **16.3** | **16.3** | **15.9** | 8 |
| Query p99 | **41 ms** | **44 ms** | **39 ms** | 20 ms |

A later run, of 2c457aff, which has cheaper point reads and the relays' joined parcels, took 14.1 cores. Its query p99 was 36 ms, and its
freshness p99 **1,068 ms**. In the first three the cores went to these threads:

| Threads | Cores | Times a second that they get a CPU |
| --- | --- | --- |
| Lanes | 4.7 | 6,900 |
| Workers' point reads | 3.7 | 19,700 |
| Workers' control loops | 3.3 | 12,000 |
| Gateways | 1.6 | 8,000 |
| Checkpoints and the log | 1.3 | 7,800 |
| Workers' compilers | 0.8 | 1,900 |
| Coordinators | 0.2 | 1,000 |

The cost is mostly fixed. While it caught up, one cluster took 2.46 million events a second on 22.5 cores, and then 0.5 million on 19.
A point read takes a worker 190 µs, of which the store has about a twentieth. The rest is spread over Netty, the codec and the kernel. Each process has
its own 9 MB of compiled code, so we infer that every wake-up starts with cold caches. There were no hardware counters to show it.

Three nodes need about 1.3 cores for these events. Eight wake-ups an epoch and one for each read, at the 45 µs of a bare one, would add 1.

| Change | What it gained by itself |
| --- | --- |
| Slices of 20 ms for all of a small worker's threads but the one for reads | 19.0 cores instead of 19.9, switched within one run and measured for 6 s each. Lanes lost their CPU half as often. |
| The batch class as well, so that a thread which wakes preempts nobody | 17.6 cores in that run. |
| A steady source is polled by its rate alone, and not by the size of its batches | Not measured apart. Polls were 27% of the lanes' samples, and 8% were not reading. |
| Loops in place of `Long.compress` and `expand` without the optimising compiler | Not measured apart. They were 7% of the lanes' samples. |
| With groups, a worker's timer runs every 300 ms while commits are on time | Counted: 7 of a control loop's 70 wake-ups a second. |
| An epoch's result is encoded once, and decoded only by the leader | Not measured apart. |
| Relays join the parcels of each shard | Counted: a worker gets one parcel for each shard and stage, instead of up to one for each sender. It came after the three runs. |

These were tried in one run each, and not kept:

| Trial | Outcome |
| --- | --- |
| Each worker on one CPU | 15.8 cores instead of 17.6 on an Intel machine. On the quiet AMD one 15.6, with a query p99 of 25 ms, but a freshness p99 of 1,046 ms. |
| Each worker on two CPUs | 16.5 cores, 32 ms and 860 ms. |
| Classes linked ahead of time | 3 GiB more, and no sooner fresh. |
| No replay of the class cache's training | No visible change. |
| No huge pages | Never fresh, but the host disturbed that run heavily. |

Control messages that carry differences were again not built: opening the leader's messages is 3% of a control loop. The largest
step left is fewer reads that cross the network, which [serving nodes](serving-nodes.md) give.

## 16 nodes

They were never fresh because of their first half minute. A node with one lane skipped the warm-up. Cold queries then took all 16 cores, and
each gateway lowered the priority of its lane and of its compiler, which the queries needed most. Under 2,000 events a second committed for 20 s.
After a minute the same cluster took 4.5 million a second. With a warm-up, the lag peaked at 13 s instead of 32 s, in one run each.

A node with one lane now also keeps its priorities. One run each on the quiet machine, both with a warm-up and right answers:

| | Lowered priorities (its host disturbed this run more) | Kept | Goal |
| --- | --- | --- | --- |
| Fresh after | Never, in 55 s, and once the leader left workers out | **31 s** | 10 s |
| Freshness p99 | 12.5 s | **657 ms** | 500 ms |
| Query p99 | 78 ms | **38 ms** | 10 ms |

Of the second run's 14.4 cores, queries took 5.6, lanes 3.4, and the compilers still 2.1.

## What would break next at 1,000 workers

All of this is inferred from 200.

1. **Cold starts and DDL.** Every worker compiles the same code, and decodes every view's graph, on its control loop. Ten workers on two cores
   need 20 s for what takes each 4 CPU seconds. A single step of over 10 s would still count as a failure.
2. **The fixed cost of an epoch.** A worker's control loop alone takes 8 ms of it, so 1,000 need 17 cores before any event.
3. **The slowest of 1,000.** Each stage has three hops, each of which waits for the last sender, and a commit waits for two fsyncs on every disk.
4. **Parcels of one row.** A reader has fewer rows in an epoch than there are shards, so nothing is added up before the exchange, and a relay takes 32 times
   a worker's parcels on one thread. Relays should add rows up, and lead fewer shards.
5. **Reads.** A gateway's batch spreads over so many workers that each key is a message and a wake-up.

Only separate machines can tell how much of a wake-up's 190 µs comes from sharing caches with 195 other processes, and how long the tail of
1,000 independent disks and links is. Here all workers share one disk, whose fsyncs finish together.
