# The drill of a rolling upgrade

**The problem.** The cluster version and [messages that gain fields](messages-that-gain-fields.md) had only been tested within one build.
The goal is that two real builds replace each other under the main job, with no gap over 1 s between commits.

## The second build

| Option | Why, or why not |
| --- | --- |
| A switch that makes one build act as the next | Both sides would know the new fields, so it proves nothing. |
| The last release | None so far can run beside another. |
| **A kept patch, applied to a copy of the checkout** | Chosen. It builds in 21 s, and is also the example of how to add a field. It must be mended when its lines change. |

## What the drill found

The two builds worked together at once. The gaps came from `cluster restart`. Each row is one run of three nodes of 2 GiB, which shared four CPUs of a
very busy machine with Kafka and the load. The first had 100,000 events a second, and the others 60,000, so they differ in more than the change.

| The command | Longest gap at a stop | Longest gap at a node's return | A new leader's first epoch |
| --- | --- | --- | --- |
| Stops the next node once the last is `up` | 9.0 s | not told apart | 5.0 to 8.6 s |
| Also waits for the last one's full weight, and takes the leader last | 3.1 s | 1.4 s | 2.1 and 2.5 s |
| Also warms the next process up before it stops the present one | under 0.7 s | under 0.7 s | 0.3 s |

The last two runs were ended after six and four restarts. In the last, the two gaps over 0.7 s, of 745 and 822 ms, came while a process warmed up.

- **A worker is `up` before it has led a shard.** The next stop gave it half of all leads at once, and its code was cold.
- **A full weight warms only the lanes.** Clients that have left a gateway do not come back, and a follower never runs the leader's code. So the last
  stop sent all clients and the lead to cold code. We first suspected that a new generation compiles its views again, but a profile showed none of that.
- **Warming up after the stop** would leave two replicas for 20 s longer, which is when they move for good. Not built. So the new process stands by,
  and takes over when the command writes its id into the node's file. If the command ends first, that process exits.
- **After `FINALIZE`, the old release's `cluster restart` would have stopped a node** that it could not start again. It now asks for the cluster's version first.

**Cost.** A node's restart takes about 50 s instead of 25 s, and needs a second heap for 20 s. Even an idle node takes 10 s to regain its weight.
A node that a service manager restarts gets no such warm-up.

## What is still missed

- [At the full load](runs/performance-up-to-0.5.0.md#a-rolling-upgrade) no gap passed 609 ms, but gateways refused 3,301 queries in the first three restarts, and none in the other six. We have not found out why.
- The fault checker did not pass on the mixed cluster, in one run on four busy CPUs. In 24 faults and 500,072 requests no answer was wrong and no write lost.
  It broke the limits on freshness and recovery, as a cluster of one build did on those CPUs.
  One open transaction also got `72000`, on a node that was replaced while it was cut off. The leader ended a removed gateway's lease as soon as it was silent,
  although the node served its sessions for some seconds once it was back. Such a lease now ends early only after the node has said that it stops (`HeldEpochsTest`).
