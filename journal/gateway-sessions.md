# How a gateway runs sessions

**Problem.** 50,000 prepared point queries a second over 8,000 connections must cost little, and each must wait for a
confirmed epoch. The same event loops also serve scans, slow readers and statements that take long to plan.

**Chosen.** A connection is a state machine on one Netty loop. Input, room for output and the end of a wait all lead to one
method that does what can be done. The read runs in the confirmation's callback. Parsing, binding and writes run on a pool,
and their futures are cached per loop, so a cached query never leaves its loop. One confirmation covers the messages that
had arrived when it was asked for, so Parse and Execute, or a pipeline, wait once.

**Not built, and so not measured.** A virtual thread for each connection would read more simply, but adds a hand-over
between poller and carrier to each query. Reading before the confirmation arrives would hide the read's few microseconds
behind a wait that is far longer, and repeat the read whenever the epoch has moved.

**Measured** with pgbench against one gateway (5 loops) of three nodes, on point reads of a 200,000-row view, with no ingest.
The 32-core machine was busy, at a load of 29 to 55, so rates and latencies say little. One run each; CPU is user and system
time for each query.

| load | queries a second | CPU, gateway loops | CPU, whole node | mean latency |
| --- | --- | --- | --- | --- |
| prepared, 128 connections | 70,400 (46,900 in a first, cold run) | 21 µs | 27 µs | 1.8 ms |
| plain text, 128 connections, two runs | 97,600 and 95,300 | 20 and 21 µs | 25 µs | 1.3 ms |
| unnamed Parse each time, 128 connections | 104,100 | 20 µs | 24 µs | 1.2 ms |
| prepared, 800 connections, paced | 49,800 | 30 µs | 39 µs | 5.7 ms |
| prepared, 8,000 connections, paced | 50,000 | 33 µs | 44 µs | 37 ms |
| prepared, 1 connection | 3,300 | 97 µs | 215 µs | 0.3 ms |

- strace on the loops counted 2,163 `recvfrom` and 2,122 `sendto` for 2,000 queries and 41 connections' start-ups.
- 8,000 connections with one prepared statement each added 19 MB of live heap, or 2.4 kB each.
- I expected plain text to cost clearly more than prepared statements. With constants lifted, the difference is lost in the noise.
- The paced latencies include pgbench's own lag behind its schedule. I have not separated that from the server's share.
- The design budgets 10 µs for a query's round trip. The loops alone take two to three times that, and a short flight
  recording showed no Java method that stands out. [A later profile](admission.md) includes the kernel.

## DDL in transactions

The cluster cannot undo DDL, and some drivers send `BEGIN` unasked. Running it at once would let a `ROLLBACK` or a lost
connection seem to undo what stands. Refusing it would lock those drivers out. So a block may hold one DDL statement,
which is sent at `COMMIT`. A script in one query string is common enough that its DDL runs at once instead, and any later
error in the string says that it stands.

## COPY without a CSV library

Data arrives in chunks on an event loop, so the parser must be fed rather than pull from a stream. PostgreSQL's dialect also
tells NULL from the same text in quotes, and lets quotes start inside a field. I tried no library; the splitter is 100 lines.
