# How a gateway runs sessions

**Problem.** 50,000 prepared point queries a second over 8,000 connections must cost little, and each must wait for a confirmed epoch. The
same event loops also serve scans, slow readers and statements that take long to plan.

**Today.** A connection is a state machine on one Netty event loop, and only slow steps go to a pool of threads. Two later decisions add to
this page. Short queries now take [a shorter path](short-path.md) past that state machine, and [a transaction's DDL commits
atomically](atomic-ddl.md).

## The state machine

Input, room for output and the end of a wait all lead to one method that does what can be done. The read runs in the confirmation's
callback. Parsing, binding and writes run on the pool, and their futures are cached per loop, so a cached query never leaves its loop. One
confirmation covers the messages that had arrived when it was asked for, so Parse and Execute, or a pipeline, wait once.

**Not built, and so not measured.** A virtual thread for each connection would read more simply, but adds a hand-over
between poller and carrier to each query. Reading before the confirmation arrives would hide the read's few microseconds
behind a wait that is far longer, and repeat the read whenever the epoch has moved.

**What was measured.** pgbench ran against one gateway (5 loops) of three nodes, on point reads of a 200,000-row view, with no ingest.
The 32-core machine was busy, at a load of 29 to 55, so rates and latencies say little. Each row is one run, and CPU is user and system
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
- Our goal was 10 µs of CPU for a query's round trip. The loops alone take two to three times that, and a short flight
  recording showed no Java method that stands out. [A later profile](admission.md) includes the kernel.

## DDL in transactions

A statement that fails with any code but `40003` must have had no effect, drivers send `BEGIN` unasked, and pandas makes a table and
fills it in one transaction. In release 0.1.0 the cluster took DDL one statement at a time and could not undo it. So the gateway puts all DDL off until the
commit, and meanwhile binds statements against a provisional catalog, made by the coordinator's own rules. Nearly every mistake is
found there, before anything is sent. If a step of the commit failed all the same, that release dropped what it had created, or gave the error `40003`.

| option | why not |
| --- | --- |
| Run DDL at once, after committing the writes before it. This was the first form. | `INSERT …; CREATE …` reported an error and kept the row. A detail said so, but programs read only the code. |
| Run DDL at once, and drop on a rollback. | Others see the table for as long as the client takes, a lost gateway leaves it behind, and a `DROP` cannot be undone. |
| One log record for all the DDL and the writes. | It is the whole answer, but views build for minutes and writes are sequenced by a worker. Not built. |

That left the commit itself. Another session could see its steps, and a row that it wrote into a new table in that time was lost
if a later step failed and the table was dropped again. [Committing DDL together with writes](atomic-ddl.md) has closed that gap.

## COPY without a CSV library

Data arrives in chunks on an event loop, so the parser must be fed rather than pull from a stream. PostgreSQL's dialect also
tells NULL from the same text in quotes, and lets quotes start inside a field. I tried no library; the splitter is 100 lines.
