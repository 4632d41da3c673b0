# Reads avoid a slow replica

**Problem.** One node with a quarter of its CPU time raised the other gateways' p99 from 4 ms to 68. A read went to a second replica only after 100 or 150 ms, so pauses of 75 ms were never hedged, and the slow worker was shunned for one second, after which a whole pause was paid again. A far node's own gateway stayed in service.

**Decision.**

1. `Patience`: the next replica is asked after 2 ms and three times the usual latency, at the gateway's next tick of 10 ms. Once all have been asked, the old rule holds, so no read costs more than three requests in its first 100 ms. If all workers are slow, the usual latency follows, and hedging ends.
2. `LateWorkers`: each tick at which a worker owes an overdue answer keeps reads from it for 200 ms more, up to 10 s. Point reads, sweeps and scans all go by that.
3. `WakeUp`: queries wait for a resting cluster's next epoch only if nobody had asked for it in time.
4. `QueryDelay`: a gateway averages its own stalls and its rounds of confirmation over 3 s. It is not ready while that is 10 ms above three times the median gateway's, which the leader tells it.

| Option | Verdict |
| --- | --- |
| A decaying peak of each worker's latency, as in Finagle | It needs a lookup for each replica of each read even while all is well. And a pause of the gateway itself would be held against whoever had a read in flight. Counting ticks has neither fault. |
| Hold only the overdue read against a worker | The hedge answers it at once, so a stopped worker was tried again every 200 ms. Its silence has to count until it speaks. |
| Not ready above a fixed delay | A spike, or a cluster across regions, would take every gateway out of service. Against the lower median, at most half are. |

**On the simulated clock** (`SlowReplicasTest`): six nodes, a query every 3 ms, and the p99 and worst latency in ms at another gateway. "Before" is this code with the old 100 ms and one second.

| The slow node | Before | Now |
| --- | --- | --- |
| Stopped for 75 ms in 100, point reads | 44, 75 | 1.7, 14 |
| The same, reads of a small table | 17, 73 | 1.5, 5.8 |
| Stopped for 0.5 s in 1.5 | 1.8, 110 | 1.6, 13 |
| 0.2 s away | 1.6, 111 | 1.6, 11 |

**A wrong guess.** With the first two changes the stutter still gave a p99 of 245 ms, and the far node 342. No read was slow. The test's cluster had no events, so it rested, and queries waited up to 0.5 s for an epoch that the slow node held back. That is the third change.
