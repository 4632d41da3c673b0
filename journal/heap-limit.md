# A heap that follows the load

**Problem.** At 100,000 events a second three nodes with a budget of 10 GiB each took 9.4 GiB. Of that 7.5 were heap, which a new node touched at its start, and which
any other node filled with garbage before ZGC collected. After a collection a node used 0.2 to 0.3 GiB.

**Today.** The heap starts at 512 MiB. After each collection `HeapLimit` sets ZGC's soft limit to what is in use and 8 s of garbage. That load takes **4.1 GiB, or 0.44**.
The collector takes 0.04 cores more, so **its CPU time has not fallen**. The full load was not timed with this.

## Options

| option | verdict |
| --- | --- |
| A fixed soft limit | Not built. Once the live data passed it, one collection would follow the other. |
| A collection every few seconds | Not built. It wakes a cluster at rest, and a spike still takes seconds' worth of new pages. |
| Giving pages back | Not built. Every later peak would pay for them again. |
| A limit that follows the load, and rises by at most 128 MiB a second for garbage | The memory fell, but a spike's threads took the page faults of that growth. |
| Touching new room by allocating a large array | Not built. The array counts as used, so it could fail a view or end the node. |
| **That limit, and the new room is filled through the heap's file** | Chosen. The thread that hears of collections maps each new 2 MiB for reading, and asks for a huge page. |

A node that is only a gateway, and a serving node, still touch their whole heap, since [their spikes](admission.md) allocate 2 GB a second.

## What each change gains

The clusters ran `bench marrowgate --rate 100000 --memory 10g --connections 1000` on four CPUs of an overloaded Intel Xeon, with Kafka and the load on the same four.
Each row is one run, from the 40th to the 60th second. The first has today's limit turned off and the old `-Xms`. Cores are threads' times from `schedstat`.

| | GiB at 60 s | heaps, GiB | cores | collector | checkpoints |
| --- | --- | --- | --- | --- | --- |
| The whole heap | 9.4 | 7.5 | 1.92 | 0.021 | 0.100 |
| The limit | 4.3 | 2.4 | 1.89 | 0.045, and 0.026 for huge pages | 0.113 |
| And filled room, and one buffer for a thread's checkpoints | 4.1 | 2.1 | 1.91 | 0.064 | 0.095 |

New buffers for checkpoints had been 14% of a node's 66 MB of garbage a second, and 7% of the compactor's time. The latter is within these runs' noise.
Room that is filled but not yet used is missing from these sizes. It was not measured, and the heap stays about a tenth below its limit.

For spikes, one thread of a small program held 100 MB and allocated 60 MB a second, and then more. The table has that thread's page faults in each second. No log showed a stalled allocation, but the runs with filled room kept none.

| | tenfold | 33-fold, the first second |
| --- | --- | --- |
| The whole heap touched, as in a new node before | up to 124 | 107, 122 |
| Nothing touched and no limit, as in a restarted node before | 61,000 to 147,000 | 266,000, 267,000 |
| The limit | up to 97,000 | 125,000, 126,000 |
| **The limit, and filled room** | **up to 95** | not measured |

Filling costs 1 to 2 CPU seconds for each GiB, once. **A far steeper spike outruns the collector**, and what passes the limit still faults.
In `bench overload spike` at the light load, all gateways' loops together took under 300 faults in any 5 s, and no allocation stalled.

Two runs with the limit, while the machine's load was about 200, had too few copies in sync for some seconds, and one without it did not. In all three the nodes got about a third of the CPU time that they needed.
On a calmer machine no run lost a copy. One at 300,000 events a second had all answers right, and grew to 6.5 GiB while it worked off a backlog.

## The CPU time, which is still to gain

| 100,000 events a second | cores | largest parts |
| --- | --- | --- |
| Lanes | 0.62 | Stages 0.27, followers 0.17. Waiting for rows is a tenth of them, and no other method has 4%. |
| Gateways and confirmation | 0.36 | Nearly every query has a round of its own. A third of the loops' time is kernel. |
| Workers' and coordinators' loops | 0.31 | Reports 27% of a worker's loop, Raft 18% of a coordinator's, encoding and decoding about 15% of both |
| Compiler | 0.30 | The warm-up was cut short on these CPUs. |
| Checkpoints | 0.11 | Rows are under a quarter. Making, writing, syncing and deleting files is about 40%, and planning 13%. |
| Fetching | 0.10 | |

Threads get a CPU 14,000 times a second. A log of 60 s would save at most 0.07 cores here, and triple what a restart replays, so it was not built.

## Wrong guesses

- I expected a light load to make little garbage. It makes 66 MB a second on each node, and no source but the checkpoints' buffers has 5% of that.
- I expected a soft limit to spare a spike all page faults. It spares only those that the collector is quick enough to prevent.
