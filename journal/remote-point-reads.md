# A point query whose rows are on other nodes

**Problem.** On three nodes a query of the main job costs about 30 µs. On sixteen it cost 128 µs, which at 50,000 a second is more than the whole pipeline.

The cause is small rounds. Each of 16 gateways had 7.8 queries in a beat of 2.5 ms, with about 11 keys on other nodes. By arithmetic those went to 5.7 workers, and the
confirmation to two coordinators. That is one exchange between nodes for each query, and a read's answer woke the network's thread, which woke the loop.
The floor for an exchange is two sends, two receives and two wake-ups, or some 50 µs on these virtual machines. So the number of exchanges had to fall.

**Today.** A round's reads go to a greedy set cover of their replicas (`ReplicaCover`). A gateway with one loop reads the answers on that loop. A key that was fetched in this epoch
is not fetched again (`RecentAnswers`), and a loop with under 8,000 queries a second has a beat of 4 ms. Reads already overlapped with their confirmation.

## What each change gains

Six nodes and the load shared four CPUs of a busy machine, with 13,200 queries and 2,000 events a second. Switches in the running cluster took out one change at a time, for 4 s.
The figures are for the gateways' loops and the threads that answer reads and confirmations.

| | µs for each query | times that a thread got a CPU, for each query |
| --- | --- | --- |
| None of the changes | 91, 93, 100 | 1.05, 0.94, 1.00 |
| **All of them** | 81, 78, 74 | 0.58, 0.50, 0.51 |
| Without the longer beat | 88, 90 | 0.79, 0.74 |
| Without the recent answers | 79, 82 | 0.57, 0.54 |
| Without the cover | 76, 83 | 0.51, 0.55 |
| With answers on the network's thread | 74, 85 | 0.59, 0.64 |

Only the beat's gain is outside the noise, and it adds about 1 ms to the median. With six nodes, two workers cover nearly any round however they are chosen.
Among fifteen, the cover asks under 4.2 for 11 keys (`ReplicaCoverTest`). Sixteen nodes were not run with these changes.

I had expected the kernel to be most of the cost. In a profile of the new code it is a third of the loops' time. The rest is spread thinly over Java that
each round finds out of the cache, and no method has over 2% of its own.

## What failed

| idea | result |
| --- | --- |
| One thread for a node's queries, reads and confirmations, with all gateways on one beat | 115 µs against 122, but a p99 of 36 ms against 14, in one run each without the optimising compiler. The loops wake together and wait for each other. A gateway's spike would also delay all others' reads. |
| A beat from 500 queries a second | On three nodes at 2,000 a second, 229 µs became 172, which is 0.11 cores. Each query would wait up to 4 ms, where it takes 0.35 ms. Not kept. |
| Workers that read requests on a beat of their own | Not built. It would save most wake-ups, and add one or two beats to each query. |
| Confirming with one coordinator, after telling all three | Not built. Once one is cut off, only a clock could stop it from confirming an old epoch. |

## A second look, after sixteen nodes

There, [remote reads took 3.6 more cores](runs/sixteen-nodes.md) while the compilers still took 1.6. **Nothing below made them cheaper.** All runs had four CPUs of a machine that was overloaded by other work.

**The profile is flat.** Eight warm nodes with 2,300 queries a second each took 49 to 57 µs for a query, of which 11 to 14 were on the threads that answer reads and confirmations. Of a gateway's loop, 20% sent answers to clients, 13% sent reads and confirmations, and 11% took their answers.
Outside the kernel and the dispatch of calls, no method had 2% of its own.

**A warm-up that reads remotely gains nothing.** Among three scratch nodes every row is local, so the commit "Warm up the remote reads of a large cluster" used six, and the next takes that out again.
Two new gateways without replicas, one of each kind and each on its own CPU, shared 6,250 queries a second. They swapped places in each run, since the first also gets the benchmark's checks. These are CPU seconds in the first 20 s of load.

| Scratch nodes | The gateway's loop | Compilers |
| --- | --- | --- |
| 3 | 3.46, 3.16, 3.61, 3.17 | 4.23, 3.64, 4.20, 3.58 |
| 6 | 3.07, 3.45, 3.21, 3.46 | 3.58, 4.02, 3.95, 4.34 |

Either way the compilers took a third of a CPU for the first 10 s. So most of what is cold after the warm-up is something else.

**Sleeping to gather messages is undecided.** The gateway's loop slept for 0.5 ms after sending a round, or the workers' thread for 1 ms after a read, or the beat was 6 ms. None moved the CPU time out of its range, but the CPUs were so full that messages gathered anyway.
That needs idle CPUs, where a wake-up costs the most.

**One gain, though not for reads.** A node with one lane now reads rows on its control loop, as a node that sees under eight CPUs did already. In one cluster of eight with 20,000 events a second, two workers with the change took 43 to 45 ms a second for both jobs, and three without it 48 to 56, over three spans of 9 s.
