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
