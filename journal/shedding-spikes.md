# Shedding a spike of queries

**Problem.** Ten times the queries left the tables 3.8 to 11 s stale, and the excess waited in the clients. [Refusing had collapsed once](admission.md), because
refused queries come back, and a gateway could not tell a spike from the backlog after a pause. And one `count(DISTINCT)` held a loop for over 600 ms.

**Today.** A backlog is at most the usual rate times the time since the loop last kept up. So `Demand` allows twice that, and calls the rest a spike. Only
then is a statement refused after 18 ms. Twice the usual rate is always answered, and so is a sixth of all tries. [The manual](../docs/internals/flow-control.md#admission) has the rule.

`RetryPace`, `LongStatementQueue`, the excuse after a futile rest and the refusal of a 65th costly query are gone. Long statements take their turns in `Admission`, and their threads'
time counts towards the same share. Of twelve classes that throttled queries ten are left, and `Demand` is new. Those for scans, workers and coordinators were not touched.

| option | result |
| --- | --- |
| Refuse whenever the queue stands, as CoDel does. | Not built. It refuses a cold start and every backlog. |
| While ingest is behind, refuse all beyond the usual rate. | Not built. A backlog of events that began at night would keep the morning's queries out. |
| Late after 12 ms, and a hard third of the CPUs throughout a spike | First row below. The refusals did not fit into the share, and so queued. |
| **Late after 18 ms, and the share delays no refusal while ingest is fresh** | Second row |

| `bench overload spike`, one run each | worst lag | answered a second | p99 of a try | refused before the spike |
| --- | --- | --- | --- | --- |
| The standard load: six nodes on 12 quiet cores, 30,000 queries | 1.2 s | 59,270 | **135 ms** | 0 |
| One node on two busy cores, 200,000 generated events, 8,000 queries, 900 connections | 0.55 s | 30,620 | 49.4 ms | 0 |
| The same with the present rule, on a busier machine | 0.36 s | 17,923 | 47.1 ms | 0 |

In the second run the loop left the spike whenever waits stayed just under 18 ms, and then took the higher rate for usual. A spike now ends only once waits are under a quarter of that.
**The present rule has not been run at the standard load**, so B2 stays open. The benchmark used to judge answers from when they were first due, which no refusal can help. It now judges each try.

Twice the usual rate was at first the only floor, and its test took a refusal to cost 1 µs. With 15 µs, and 20 µs for an answer, 2,000 clients that retry at once left a loop
that usually had 100 queries a second with about 300 answers and 39,600 refusals. With the floor of a sixth it has 10,500 answers. These figures are from `AdmissionTest`'s fake clock.
The price is that tries wait longer than 18 ms once a loop cannot answer a sixth of them. A floor by time was not built, since the queue sees little of what an answer costs.

Quick tries do not empty the clients' queues. In one run on two cores, with 900 connections that retry at once, 80,000 queries were due each second, 40,302 tries ended and 17,010 were answered.
A try had a p99 of **68 ms**, and an answer **51 s** from when it was due. The lag stayed within 0.4 s.

## Small pools

Rates and waits alone took 32 connections that send 1 ms queries back to back for a spike, if the gateway was usually quiet. But such a pool limits itself: its queue
cannot grow, and a refusal only fails its job. So a statement now counts as late only if the queue has held over 204 statements, a tenth of `Demand`'s window, within the last second.
The second is there because shedding itself shortens the queue.

With `pgbench -c 200` and look-ups of 0.13 ms on a node with one CPU, 142 clients ended with `53000` before, and none after, in one run each. The case of 32 connections was seen only
on `AdmissionTest`'s fake clock. The price is that a pool's rate becomes usual: after 23 s of that load, 2,000 connections with the same query were no spike, and waited 325 ms on average.

Three other rules were not built. Never refusing while ingest is fresh would shed nothing on a gateway that has its own CPUs. A longer wait would have to exceed the 200 ms of 200
such connections, which is four times a spike's target. A count of connections would include idle ones.

## Long queries

A query left its loop only if one step reached a limit that expressions check. Merging pages into a hash table checks nothing. Now the time between two batches of rows adds up, and after 1 ms
the query moves. With 5 million orders on three nodes and four busy CPUs, point queries on the same gateway had a p99 of 6.9 ms beside `count(DISTINCT)` and 6.4 ms beside a median, in one run. The slowest took 22 ms.
The first, cold query of that run was on another gateway, and beside it they had 11.7 ms and at worst 304. Release 0.3.0 had a p99 of 885 ms with 10 million orders on six CPUs.

## At the standard load, beside release 0.3.0

`bench overload spike --rate 1500000 --connections 4800 --nodes 6 --engine-cores 12`, on a disturbed host. There was time for only three runs, and all answers were right.

| | Release 0.3.0 | abbd3d86 |
| --- | --- | --- |
| Worst lag, s | 12.9 | 1.0, 0.8 |
| Answered a second | 86,745 | 62,917 and 62,726 |
| A try's p99, ms | not printed | **94, 82** |
| The ordinary clients' p99, with retries, ms | 119 | **4,362 and 4,190** |

So freshness is paid for by the ordinary clients, which are refused like the spike's. Shedding should go by each connection's usual rate.
