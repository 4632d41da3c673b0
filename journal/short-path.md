# The cost of a point query

**Problem.** Serving 50,000 point queries a second over 8,000 connections took a third of the main job's CPU. The goal was to halve that.

**Today.** When a session is idle and its next exchange is one short query, that query bypasses the general protocol code. The event loop
reads such sessions' sockets through an epoll set of its own, and reads its confirmations itself. With a crowd of clients it does so only
every 2.5 ms, which this page calls the *beat*. Look-ups of one query that are confirmed together run as one batch. A query went from 49 to
about 31 µs, so **the goal was missed**.

## The least that a query can cost

I first wrote a server of 20 lines in C that only receives and sends. It had 8,000 loopback connections and 20,000 queries a second, a
round each millisecond, and a CPU to itself on a busy shared machine. Microseconds of its CPU for each query, three runs in turn:

| how it reads and writes | runs |
| --- | --- |
| level-triggered epoll, `recv`, `send` | 17.0, 12.7, 14.1 |
| edge-triggered epoll | 17.7, 14.2, 11.9 |
| io_uring: multishot receives, provided buffers, one call for all sends | 19.1, 17.5, 14.9 |

So io_uring was not built into the gateway. Three quarters of this floor is the send, which on loopback also runs the client's half of TCP and
wakes the client's CPU. Entering the kernel is about 1%. On that machine the floor alone was about the whole target of 16.5 µs.

## The short path

A profile of release 0.1.0 showed the rest spread thinly over Netty's pipeline, its buffers, and the session's maps and strings. None of it is much code, but
with 8,000 connections every one of some 30 objects is a cache miss. The short path keeps what a query needs in one object for each
connection, and shares settings and prepared statements between connections by equality.

| option | verdict |
| --- | --- |
| A second implementation of the protocol for point reads. | No. Every rule about errors and pipelines would exist twice. |
| **Recognise whole exchanges, and hand anything else back as bytes.** | A short query changes nothing, so it can be dropped at any moment and run again by the general code. Cancels, timeouts, long results and a changed catalog all work so. A test compares the two paths' answers. |
| Confirm first, and only then read the socket, so that it is warm for the send. | Not built. Bytes that arrive in between would not be covered by the confirmation. |
| Lanes serve queries between slices of their work. | Not built. See [the slowest queries](tail-latency.md#without-privilege). |

With an epoll set of its own, an event loop also no longer has to be parked between beats. A loop that keeps a beat just does not watch that
set, and goes on hearing confirmations. My first form switched the watch off with Netty's `NONE`, after which Netty never watched it again,
and all gateways fell silent under load.

## What it gained

Three nodes ran on 8 cores of a quiet machine (AMD family 25, a random read of 1 GiB in 240 to 390 ns), with 1 million events and 50,000 queries a
second. The figures are busy cores over 10 s, in three runs each in turn. The beat was still 1 ms, and messages were still CBOR.

| | gateway loops | network threads for control and queries | µs for each query | median latency, ms |
| --- | --- | --- | --- | --- |
| release 0.1.0 | 2.07, 2.03, 2.03 | 0.33, 0.42, 0.42 | 48, 49, 49 | 2.0 to 8.5 |
| the short path | 1.88, 1.84, 1.86 | 0.26, 0.27, 0.26 | 43, 42, 42 | 1.3 to 1.5 |

I had expected twice that gain. A profile of the new loops, on the busy machine, says where their time is:

| part | share of the loops' time |
| --- | --- |
| sending answers, of which waking the client is nearly a third | 36% |
| running queries; 11 points of it are look-ups in the store, mostly misses on each shard's lock, map and index | 33% |
| asking for confirmations and hearing them | 16% |
| polling and receiving | 6% |
| reading requests | 7% |

The coordinators' threads that answer confirmations, or witnesses, add a sixth of that again. So a round costs about a quarter of the whole,
whatever its size, and the beat went from 1 to 1.5 ms. That step rests on this arithmetic: the run that switched between beats was spoilt by
other work. The Java code runs several times slower than in `QueryCosts`, presumably because each round finds the caches cold.

## Joint runs and the length of the beat

A second profile had 56% of the loops' time in the kernel: 43% sending, 7% receiving, 3% polling. Nothing in Java reaches that part, so the floor on
this machine is about 21 of 38 µs. Look-ups by whole keys, which are 88% of the queries, took about 20%, as chains of ten cache misses from a shard's lock to its row.

Look-ups of one query that are confirmed together now run as one batch (`JointLookup`). Their parameters become columns, the store follows each link
of the chain for all keys before the next (`ScatteredReads`), and one decoder and one projection run over all rows. The store only prefetches, and the ordinary get then
reads, so there is no second set of rules for versions. A run that fails or needs another node is left to run alone.

The full main job ran on 8 cores of a quiet machine, from a cold start and without privilege. Each row is one run of 20 to 40 s, in this
order, and answers were not checked in these runs. A script changed the lanes' priority every 10 s; see [the slowest
queries](tail-latency.md#a-lower-priority-beside-a-crowd).

| | cores of the loops | of the witnesses | µs for each query | median latency, ms |
| --- | --- | --- | --- | --- |
| before, still catching up | 1.73 | 0.15 | 37.6 | 2.1 to 2.6 |
| joint runs | 1.64 | 0.15 | 35.8 | 2.0 to 2.9 |
| and two loops on each node | 1.80 | 0.22 | 40.4 | 1.8 to 2.0 |
| **joint runs, one loop, a beat of 2.5 ms** | 1.43 | 0.10 | 30.6 | 2.7 to 3.0 |

I had expected 16% from joint runs and got 5%. On a busy machine three runs gave 1.91 and 1.97 cores with them and 1.99 without, which is within its noise. My mistake was to put the
cost down to each query's data. Much of it is each round's: lanes run on the loop's CPU in between, so every round finds the code and its tables out of the cache.
At 1,000 queries a second, each in a round of its own, a query cost about 470 µs. That is why the beat gained three times as much as the batch.
It costs 0.7 ms at the median, and no more than the noise at the p99. A longer one would rule out a p99 of 5 ms on any machine.

With 64 clients of pgbench, which do not wait for a beat, the three loops are full. They spend 44% on sending and 22% on confirming, at 11 queries a round.
Three loops on each node made that slower (127,000 a second against 146,000, and PostgreSQL's 160,000), since each round then has fewer queries.

**Not built:**
- Running queries while their confirmation is on its way. It would save one wake-up a round, perhaps 5%, but only for reads that need no other node.
- Letting two nodes' requests for confirmation also be each other's answers. It saves two of six wake-ups, and adds up to a beat of latency.
- A thread that only sends. A socket that the loop closes meanwhile could give its number, and so the reply, to another client. It was [built later](reading-ahead.md#sending-on-other-threads).
- Keeping hot keys' replies for an epoch, for which I estimate one hit in five.
