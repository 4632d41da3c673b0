# Refusing queries, and what a query costs

**Problem.** After a cold start, a pause or a spike, more queries arrive than a gateway can answer, and clients send each refused query
again. The overload must end by itself.

**In releases 0.2.0 and 0.3.0**, before [spikes were shed](shedding-spikes.md): each of a gateway's event loops keeps statements in one queue, oldest first, and refuses only one that has waited for a second.
After any error that invites a retry, the session's next query is held back for 10 to 320 ms. This replaced the throttle of release 0.1.0,
which the last part of this page describes.

## Why refusing collapsed

The first design, described further down, admitted a share of the statements and refused the rest at once. Its benchmark never retried. With
clients that retry after 50 ms it had a second stable state. 8,000 connections then send up to 160,000 queries a second, and refusing those
alone makes every round of the event loop long. Long rounds in turn keep the admitted share at its least. These runs of release 0.1.0 were
on a shared machine that was very busy, where a random read of 1 GiB took 430 to 600 ns. Each is one run.

| load, and engine cores | answered a second | refused a second | ended |
| --- | --- | --- | --- |
| 1.2 million events and 40,000 queries, 6 | 11,000 to 17,500 | 50,000 to 70,000 | not in 70 s, although the lag had fallen to 2.4 s |
| 300,000 events and 50,000 queries, 7 | 10,700 to 15,000 | 61,000 to 90,000 | not in 60 s, with 3 cores idle |
| 500,000 events and 25,000 queries through pgjdbc, 4 | 8,000 to 22,000 | up to 12,900 | not in 75 s; the cores were short even without refusals |

In the second run, seven in eight queries were refused, and the loops still took 27 to 30 µs for each. Three fifths of that were the
calls that receive and send. We had guessed that refusing doubles what a gateway can take. That was about right, and beside the point: a
refused query comes back, so each answer cost seven refusals.

## Options

| option | verdict |
| --- | --- |
| Refuse a share at once. | Collapses, as above. |
| Refuse a share, and send each refusal late. | Not built. A refusal that is held back is a wait with an error at its end, so the client might as well get its answer. |
| **Wait, and refuse after a second.** | No connection can be refused more than once a second, so 8,000 cost at most a sixth of a core or so. It has one threshold where the throttle had fifteen. |
| Serve the newest first. | Not built. It keeps the median low in overload, but refuses the old ones, who return. |

The price is latency in an overload that lasts. The throttle kept the answered queries within 50 ms, by their own clock, and the queue lets
all of them wait for up to a second. A client that retries saw the same wait before, spread over its attempts.

From a cold start into 1 million events and 50,000 queries a second on 8 cores of a quiet machine, without retries, three runs each in turn:

| | refusals | the last one after | fresh after |
| --- | --- | --- | --- |
| the throttle (release 0.1.0) | 1,200,021; 554,751; 736,461 | 43, 33, 38 s | 46, 30, 34 s |
| the queue | 70, 75, 60 | 3 s each | 29, 35, 32 s |

## After a spike, a pause and a restart

These are small runs of `bench overload`, one each, and not the standard load. Three nodes and the clients shared three CPUs of a very busy machine,
with 20,000 generated events a second. The compilers alone kept those CPUs full for about a minute after each start. Every answer was right.

| scenario | clients | refusals | fresh again after | answered a second |
| --- | --- | --- | --- | --- |
| `spike`, from 5,000 to 50,000 queries | retry at once | none | at once; the worst lag was 2.1 s | 18,826 on average |
| `pause`, 3,000 queries | pgjdbc with TLS, retry after 50 ms | a few, as the pause ended | 17 s | 2,974 in the worst 5 s |
| `restart`, 3,000 queries | retry at once | ended 0.2 s after the nodes were ready | **not within the 50 s that were left** | **2,829** in the worst 5 s |

The restart's tables were 17 s behind before the kill already, and the lag was falling fast at the end. The spike's p99 of answered queries was
**41 s** against a target of 50 ms. Latency counts from when a query was due, so what a gateway cannot answer now waits in the client, where
it used to be refused and forgotten. That target can be met only by gateways that can answer the whole spike.

Two later runs had 8 cores of a busy machine (a random read of 1 GiB in 530 to 670 ns), 1.5 million generated events and 40,000 queries a second over 8,000 connections,
which kept 6 to 7 cores busy. Clients retried after 50 ms, and every answer was right.

| scenario | refusals | fresh again after | answered in the worst 5 s |
| --- | --- | --- | --- |
| `pause` | 102, as the pause ended | 16 s | 39,852 |
| `restart` | 6,275, none after the nodes were ready | **43 s**, against 30 | 39,771 |

The restart took the nodes away for 27 s. They then ran cold code, and for 25 s also answered the clients' backlog at up to 93,000 queries a second, which goes before the events.

### Why the spike's excess is not refused

The spike's target is that answered queries keep a p99 of 50 ms while the rest get `53000`. A refusal costs a receive and a send, which is about 21 of a query's 31 µs.
Refusing 400,000 a second would therefore take more than the 8 cores that there are. Whatever the gateway does, most of the spike waits in
the clients, and the benchmark counts that wait.

Each attempt could be kept within 50 ms: once the queue has stood for a quarter of a second, serve only what has waited under 25 ms, and refuse the rest after their second.
This was designed and not built. With 16,000 connections it would turn about 120 ms for everybody into 25 ms for seven attempts in eight, and an error after a second for the eighth.
But a gateway cannot tell a spike from the backlog that clients bring after a cold start or a pause, nor from many clients that ask again at once. All of those are now
answered without an error, and would be refused for as long as they last.

## The first design: a throttle

This part describes release 0.1.0, and its present tense is that release's. The queue has replaced its rules for refusing, and [a short
path](short-path.md) and [turns for scans](small-reads.md#large-scans) have replaced its timing of loops and scans.

The runs before [the spike](#a-spike-at-the-standard-load) shared a 32-core machine whose load was 100 to 200. CPU times are inflated by that, and latencies say little.
Each figure is one run.

### When to refuse

**The difficulty.** A gateway's queue is in its sockets, where it cannot be counted. A refusal at normal load counts as a miss, so
a pause, a burst or a failover must refuse nothing. And gateway threads run above the lanes' priority.

**Not built.** A limit on queries in flight cannot tell overload from a second's wait for a confirmation. A fixed rate needs
a number from the operator, and refuses while CPUs are idle.

**First form (a0f7707).** A 4 ms timer that came 8 ms apart for 250 ms meant a standing queue. I had assumed that a late
timer means a busy loop. It also means a loop that waits for the CPU, and refusals do not shorten that wait: at 24,000
queries a second, on loops that were busy about 30% of the time, it refused 24%.

**Second form (8c30f6d).** Only the loop's own CPU time between ticks counts, for 500 ms in a row. Beside that run, on other
CPUs, it refused none. But a swamped loop is idle while it waits for a confirmation, and by my reading one such tick
started the count again. So in a third form the count leaked away instead of being reset. In a spike to 60,000 queries a second, the
second form refused almost nothing and its answers had a p99 of 7.9 s. The third had 113 ms, on a somewhat quieter machine.

**CPU budgets** hold only while a source that is being read trails by over 1 s. Otherwise they would refuse queries on an idle cluster.
Workers do not refuse point reads, since the message has cost most of the work by then. They mark their answers, and the gateway refuses
before it sends. The budgets' shares of the CPU, a third, a fifth and a sixth, are guesses from profiles and were not tuned.

**A refusal is not far cheaper than an answer.** It skips parameters, the epoch, the plan and all exceptions. But in a profile
of the main job the send alone was 35% of the gateway's time, and the receive comes on top. So refusing at best about
doubles what a gateway can take, and the admitted share stops at an eighth, which is still more than the normal
rate in a tenfold spike.

### The hot path

With 15 loops and 15,000 queries a second, the gateway took 74 µs for each. Of that, 21% was switching threads and waking
them, and no Java method had more than 3%. Confirmation rounds took half as much again on other threads.

| change | why |
| --- | --- |
| Netty's leak detector is off on nodes. | It was what filled in stack traces: about 1% of the gateway. |
| One confirmation request for all that a loop reads in a round. | Each query took a lock that all loops share. |
| A busy loop sleeps out the millisecond after answering. | Fewer wake-ups, and a batch runs with warm caches. |
| A one-shard table's first page is a point read, shared within an epoch. | The leaderboard queued behind full scans, and reading it was 5% of the gateway. |

| µs of CPU for each offered query | gateway loops | confirmations' threads | refused |
| --- | --- | --- | --- |
| 24,000 a second on 3 loops, before | 37.5 | 14.0 | 24% |
| the same at the same time, with all four changes | 35.1 | 13.0 | 0 |
| 45,000 a second on 3 loops, no sleep | 27.7 | 6.9 | 4% |
| the same at the same time, a period of 2 ms | 25.7 | 6.1 | 3% |

The gain is 6 to 7%, and more for each answered query. That is within this machine's noise, and far from our goal of 10 µs for a query. I
took 1 ms rather than 2, since a query's p99 is to be 10 ms.

**Not tried.** io_uring would save entries into the kernel, but the profile has the send's time in TCP and in waking the
reader, which stay. Looking up a batch's keys together could touch at most the 15 to 19% that look-ups take.

### A spike at the standard load

300,000 queries a second on three gateways of four CPUs, one run each. The ranges are over the gateways.

| | Worst lag | p99 of answers | Answered a second | Scans that ran |
| --- | --- | --- | --- | --- |
| Before (f0154f2) | 2.10 s | 578 to 1,884 ms | 261,000 | 15 of 20 |
| **With the three changes below** (9933440) | 1.48 s | 38 to 46 ms | 186,000 | 9 of 20 |

**Page faults.** The first five seconds made the p99; later ones had 25 to 125 ms. I suspected that the first refusal had
thrown away compiled code. A recording showed that it had, but only 1.7 s in. In the first second the loops spent 215 of their 218 CPU
ticks in the kernel, on 92,000 page faults: allocation had risen to 2 GB a second, and ZGC took heap that it had never
touched. A node that is only a gateway now touches its heap when it starts, which took 1.5 s for 3 GB. Nodes that are also workers do not, since
their restart is part of a recovery, so a spike can still find them so.

**Rounds.** The share fell by ticks, and with rounds of 100 ms the first refusal came after 1.7 s. It now falls by time.
Once a loop refuses, it keeps its rounds within 5 ms rather than 7, which trades answers for latency.

**Scans.** The lag swung between 0.4 and 2.1 s for as long as scans ran, and stayed near 0.4 s under the same queries
afterwards. They gave way at 1 s, by when the next epochs were late too. In the second run they gave way at 0.5 s. That slowed
the audit of a healthy cluster, so it is now 0.75 s, and scans also rest for working lanes (75f7818). The spike was not run again.

**Refusals without overload.** Gateways on two CPUs, whose loops were under a third busy, refused queries at the normal
load, and one such refusal ended a run of `reprocess`. Other work held the CPUs, and what gathered meanwhile looked like a
long round. A round that mostly waited may now take 30 ms (c9dc9f2), and without a surge of queries the patience is 3 s (e413f56).
