# Where the time goes

This is the main job at full size: 2.5 million events and 50,000 queries a second.

- **It takes 2.5 times the least CPU time, and an event takes 2.4 times the least time to show.**
- **The usual epoch waits for a CPU almost as long as it computes,** although a quarter of the cores are idle on average. Its work comes in one burst after the barrier.
- **The slow epochs coincide with the audit's scans.** The disk is no cause.
- **About 35 ms pass before an event reaches a lane,** which is about as long as all stages and the applying of deltas take together.

## Method

Commit 2dc96a440 adds a throwaway trace and its two scripts, and the next commit takes them out. The runs had that change on top of 2d088a81f.

    benchmarks/trace/run.py FOLDER --nodes 3 --engine-cores 8 --rate 2500000 --connections 8000 \
      --warmup 40 --seconds 20 --samples 0 --kafka-dir /dev/shm
    benchmarks/trace/sum.py FOLDER

All processes shared one virtual machine, with 32 AMD EPYC CPUs (family 25) and one disk, and so one clock. Each piece of a lane's work records its time, its thread's CPU time, and its time in the kernel's run queue, from `schedstat`. All threads were also sampled about ten times a second, and one query in 32 was traced. Every run's checked answers were right.

| Run | Nodes, cores, lanes | Epochs | CPU s per million events | Freshness p50/p99, ms | Queries' p50/p99, ms | Waited for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| **A** | 3, 8, 9 | 232 | 2.41 | 141/284 | 2.8/7.2 | 1.4 |
| B | 3, 8, 9 | 205 | 2.71 | 183/475 | 3.1/**16.5** | 8.6 |
| **C** | 6, 12, 12 | 234 | 3.24 | 138/253 | 3.3/**12.2** | 1.7 |
| D | 6, 12, 12 | 230 | 3.30 | 144/314 | 3.2/**11.3** | 38.0 |

They ran in the order B, C, A, D. The text follows A, which lies within the range of [the runs without a trace](main-job-after-0.5.0.md), and C. B, C and D missed the queries' 10 ms.

## Beside the limit

| Three nodes, run A | Took | Limit | Ratio | How the limit is counted |
| --- | --- | --- | --- | --- |
| From due until a lane reads it, ms | 35 | 0 | | Loopback needs next to nothing. The 35 are what the next rows leave of the 141. |
| Until the barrier | 42 | 42 | 1 | Half an epoch of 84 ms |
| Until the gateways have heard of the commit | 58 | 13 | 4.5 | See below |
| Until the poll shows it | 6 | 5 | | Half of its 10 ms |
| **From due to visible, median** | **141** | **60** | **2.4** | |
| **CPU seconds per million events** | **2.41** (2.32 untraced) | **0.92** | **2.6** (2.5) | The next table |

The 13 ms are 3.9 of computing (the leaders' and followers' 0.37 cores below, for 84 ms, spread over 8 cores), six hops at the 0.06 of the quickest message here, and the three durable steps as measured: 3.4 for the log's fsync, 2.6 for Raft and 2.4 for the workers' notes. So this is the limit of this protocol at this epoch length. Shorter epochs would lower it, and cost CPU time.

| Cores, by thread | A | B | C | D | Limit | What sets the limit |
| --- | --- | --- | --- | --- | --- | --- |
| Lanes and fetching | 2.96 | 3.10 | 3.24 | 3.33 | 0.83 | lz4 and the best JSON loop 0.35; scattering 2.3 rows an event 0.11; two overlapped misses of 15 ns for each of 1.47 rows, 0.15 at the leader and 0.22 at the followers |
| Gateways and their network | 1.63 | 1.78 | 2.60 | 2.81 | 1.09 | 16 µs of kernel for a query, as in a bare server, 0.79; a few misses 0.1; a round trip for each batch 0.2 |
| Checkpoints | 0.32 | 0.46 | 0.47 | 0.37 | 0.1 | Rows in sequence, and their bytes |
| The log, and sending rows and deltas | 0.26 | 0.43 | 0.53 | 0.39 | 0.17 | 58 bytes an event to disks, and 58 over TCP |
| Control loops | 0.30 | 0.33 | 0.49 | 0.52 | 0.1 | Messages and wake-ups |
| The audit's scans | 0.20 | 0.23 | 0.19 | 0.22 | 0.02 | Rows in sequence |
| Compiler, collector, the trace and the rest | 0.34 | 0.44 | 0.53 | 0.60 | 0 | |
| **All** | **6.01** | **6.77** | **8.05** | **8.24** | **2.3** | |

These limits are for three nodes. They were reasoned for 0.5.0, from small benchmarks on an EPYC of family 26, and were not measured again here. Of A's lanes, the stages take about 1.0 cores, reading and decoding 0.8, and applying deltas 0.7.

## When each phase had finished

Times are milliseconds from the barrier that closes the epoch, until **half / 90% / the last** of the units had finished. Three machines are too few for shares, so the units are the smallest that work alone. Where they are nodes, 90% is the last. Each figure is the median over the epochs, or over their slowest tenth.

| Phase | Units (with six nodes) | A | A, slowest tenth | C | C, slowest tenth |
| --- | --- | --- | --- | --- | --- |
| The barrier arrives | 3 (6) nodes | 0.4 / 0.5 / 0.5 | 0.4 / 0.6 / 0.6 | 0.4 / 0.7 / 0.7 | 0.5 / 0.9 / 0.9 |
| Reading and decoding | 9 (12) lanes | 2.4 / 3.4 / 3.4 | 9 / 15 / 15 | 1.9 / 2.9 / 3.3 | 2.6 / 3.5 / 4.2 |
| Exchange | nodes | 5.0 / 5.5 / 5.5 | 23 / 26 / 26 | 4.5 / 5.3 / 5.3 | 6 / 25 / 25 |
| Stage 1 | 256 shards | 13 / 20 / 23 | 39 / 72 / 79 | 11 / 16 / 20 | 12 / 29 / 33 |
| The ranking's stages | 256 shards | 25 / 26 / 27 | 88 / 93 / 96 | 22 / 23 / 24 | 36 / 68 / 68 |
| Seal | 256 shards | 25 / 26 / 27 | 88 / 93 / 96 | 22 / 23 / 25 | 36 / 68 / 69 |
| Replication, until applied | 512 replicas | 36 / 43 / 48 | 104 / 110 / 112 | 30 / 37 / 43 | 47 / 83 / 111 |
| Fsync | nodes | 49 / 52 / 52 | 115 / 117 / 117 | 43 / 49 / 49 | 87 / 113 / 113 |
| The commit is proposed | the leader | 53 | 118 | 50 | 114 |
| It is committed | 3 coordinators | 56 / 57 / 57 | 121 / 123 / 123 | 54 / 55 / 55 | 121 / 124 / 124 |
| It is noted, and heard of | 3 (6) gateways | 58 / 58 / 58 | 122 / 122 / 122 | 57 / 57 / 57 | 124 / 125 / 125 |
| It is confirmed for a query | gateways | 59 / 60 / 60 | 124 / 124 / 124 | 58 / 61 / 61 | 126 / 132 / 132 |
| The poll shows it | | 64 | 128 | 62 | 130 |

Most reading happens before the barrier. From the barrier to the poll, the p50, p90 and p99 over epochs are 64, 104 and 208 ms in A; 92, 207 and 354 in B; 62, 101 and 158 in C; and 64, 121 and 218 in D.

Within a usual epoch the long tail is short: 3 to 4 ms in stage 1, and 5 to 6 in replication. The tail that matters is that of whole epochs.

## What the time went to

Each node's time from the barrier to the poll is cut into pieces that follow each other. These are means over the nodes, in milliseconds, for the quickest 90% of epochs and for the rest.

| Piece | A, to 90% | A, rest | B, to 90% | C, to 90% | C, rest | D, to 90% |
| --- | --- | --- | --- | --- | --- | --- |
| The barrier travels | 0.5 | 0.5 | 0.6 | 0.5 | 0.7 | 0.6 |
| Last reads | 3.4 | 14.2 | 7.4 | 2.3 | 8.0 | 2.7 |
| Waiting for the epoch before | 0.1 | 11.7 | 2.3 | 0.0 | 1.4 | 0.0 |
| Waiting for others' reads | 0.9 | 4.7 | 2.3 | 1.2 | 7.1 | 1.4 |
| Rows travel | 1.4 | 6.8 | 2.4 | 1.3 | 2.9 | 1.4 |
| **Stage 1** | **15.8** | **31.7** | 23.6 | **11.2** | 18.1 | 12.5 |
| The ranking waits for other nodes | 3.5 | 21.8 | 7.7 | 5.5 | 14.3 | 5.6 |
| Its rows travel | 0.3 | 0.4 | 0.5 | 0.5 | 2.7 | 0.6 |
| Its stages, and the seal | 3.5 | 6.6 | 5.8 | 2.4 | 3.9 | 2.7 |
| Waiting for others' seals | 1.0 | 3.1 | 2.5 | 1.6 | 10.2 | 1.7 |
| Deltas travel | 1.9 | 1.4 | 1.8 | 1.2 | 5.5 | 1.2 |
| **Applying deltas** | **14.0** | 17.3 | 18.7 | **10.5** | 13.0 | 10.3 |
| Writing the log, and fsync | 4.5 | 5.3 | 5.4 | 5.7 | 5.7 | 6.3 |
| Waiting until the others have synced | 3.1 | 7.6 | 5.6 | 4.9 | **28.3** | 4.0 |
| Reports travel | 1.0 | 1.1 | 1.3 | 1.1 | 1.2 | 1.2 |
| Raft | 2.6 | 2.9 | 3.6 | 2.9 | 3.1 | 3.5 |
| Notes and the announcement | 2.4 | 2.8 | 3.3 | 3.4 | 4.0 | 3.8 |
| Confirmation and the poll | 5.6 | 6.4 | 5.4 | 5.0 | 4.4 | 5.5 |
| **All** | **65** | **146** | **100** | **61** | **134** | **65** |

With the lanes' own clocks inside the pieces in which a node works, that makes:

| Up to the 90% | A, ms | Share | C, ms | Share |
| --- | --- | --- | --- | --- |
| Computing | 19.0 | 29% | 14.8 | 24% |
| Sending, from handing over until the receiver's loop acts | 5.1 | 8% | 4.7 | 8% |
| Disk, for the log | 4.5 | 7% | 5.7 | 9% |
| Raft and notes, each messages and a fsync | 5.0 | 8% | 6.3 | 10% |
| **Waiting for a CPU** | **15.4** | **24%** | 9.6 | 16% |
| **Waiting for other nodes** | 8.6 | 13% | **13.3** | **22%** |
| Lanes asleep while their node's step lasts | 2.3 | 4% | 2.0 | 3% |
| Waiting for the poll | 5.6 | 9% | 5.0 | 8% |

From the barrier until 90% of the replicas have applied the epoch, A's lanes compute for 43% of the time, queue for a CPU for 35% and sleep for 21%. C's do so for 40, 27 and 33%. While a node waits for others' stages, its lanes are over 90% asleep.

## Single queries

| Milliseconds | A, to 90% | A, slowest 1% | B, slowest 1% | C, to 90% | C, slowest 1% |
| --- | --- | --- | --- | --- | --- |
| **At the client, from when it was due** | **2.72** | **9.3** | 23.5 | **3.2** | **14.7** |
| Of that, before it was sent | 0.07 | 0.3 | 0.1 | 0.07 | 0.1 |
| **In the gateway, from reading it to the reply** | **0.68** | **5.1** | 18.2 | **1.04** | **9.9** |
| Until a round of confirmation starts | 0.12 | 0.5 | 1.9 | 0.12 | 0.6 |
| The round | 0.48 | 2.9 | 13.7 | 0.60 | 3.2 |
| Until the gateway's loop takes it up | 0.06 | 1.3 | 1.7 | 0.07 | 1.4 |
| Reading, beyond what overlapped the round | 0.02 | 0.4 | 0.9 | 0.25 | 4.7 |
| Meanwhile the loop computed, for any query | 0.63 | 3.9 | 12.8 | 0.86 | 7.2 |
| Meanwhile it queued for a CPU | 0.04 | 1.1 | 5.3 | 0.16 | 2.6 |

These are means. The client and the gateway were sampled apart, so their slowest 1% need not be the same queries. A typical query spends 2 of its 2.7 ms outside the gateway's code. That fits `PollInterval`, by which a busy loop reads its sockets every 2.5 ms to save CPU time.

## Why the last were last

| The last | Cause | Evidence |
| --- | --- | --- |
| Node in stage 1 | It got less of the CPUs. It had little more work, and was no slower machine. | In A its lanes each computed for 9.4 ms against the first node's 8.6, but queued for 9.9 against 4.3, and began 2.1 later. In C it was 7.9 against 6.4, and 6.5 against 1.3. No node was last in over 34% of A's epochs, or 21% of C's. |
| Shard in stage 1 | Its place in the queue | In A it computed for 0.34 ms, against a mean of 0.32. |
| Replica to apply | Waiting for a CPU | In A it computed for 0.15 ms, against 0.13, and queued for 1.2. |
| Shard and replica in B and C | More work, in some epochs at least | They computed for 1.4 to 2.0 ms on average, which is 4 to 14 times the mean. We do not know on what. |
| Tenth of the epochs | Scans compete for the CPUs, and all wait for the node that loses | Scan threads used 0.8, 0.9, 1.2 and 1.4 cores during those epochs of A to D, against 0.2 overall. Checkpoints used as much as ever, and the log's step took at most 2 ms longer. No fsync of A, B or C took over 18 ms. |
| 1% of the queries | The round of confirmation, on a busy loop. With six nodes, also the read, which is remote for half of the keys. | The table above. The gateway's loop was on a CPU for 70 to 76% of their time. |

No fault was injected.

## What was not measured

- **Separate machines.** All nodes shared their cores, one disk and loopback. So sending is too cheap here, and a node queues behind the others' threads. Nothing larger than six nodes ran, and no overload.
- **The way through Kafka.** The oldest unread event was 40 ms old at the median barrier, and the load's producer lingers for up to 20 ms. The shares of the producer, the broker and the fetcher are unknown.
- **That scans cause the slow epochs.** They coincide in all four runs, but no run left the audit out.
- **Who had the CPU** while a lane queued, and whether another CPU was idle just then.
- The split of Raft and notes into messages and fsync, and of a query's 2 ms outside the gateway.
- **The trace's own cost.** Its writer took 0.02 cores, but its clock reads count as the lanes'. No traced run alternated with an untraced one.
- For D, the script failed before the figures for the last replica, the last node and the fsyncs.

## What to do first

1. **Keep scans from delaying epochs, and make them cheaper.** They take ten times their limit, and the slow epochs set the p99 of freshness. Begin with one run without the audit, to prove the cause.
2. **Give the lanes less to do.** Lanes and fetching hold 2.1 of the 3.7 cores above the limit. Stage 1 and applying are 30 of an epoch's 65 ms, and over 40% of that is queueing, which falls with the work.
3. **Take applying out of the commit's path, or spread the burst.** A follower could log and sync a delta as it arrives, and apply it meanwhile. That hides the fsync at least, and up to 14 ms if a read may wait for a replica or go to the leader. Running stage 1 on rows as they come would use the time for which lanes sleep, 43% overall.
4. **Trace the 35 ms before the lanes.** Part of it is the benchmark's own producer.
5. **Before adding nodes, end the ranking's lockstep and cheapen remote reads.** From three nodes to six, waiting for others grows from 13 to 22%, and queries take a core more and miss their 10 ms.

The disk, the network and the commit protocol can wait: together they are under a quarter of A's epoch.
