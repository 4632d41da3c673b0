# R85: open cursors of small queries killed a node

**Found by** a tester of the clients.

**How it showed.** Some 600 connections each fetched ten rows of a small query in a transaction. A node of 1 GiB ran out of memory, and had refused nothing. One session with 400 portals did the same.

**Cause.** To keep small queries off the shared counters, each had allowances that nothing added up: 256 kB of collected rows, 1 MB of vectors, any number of answers under 16 kB,
a result that it records for sharing, and cached rows that it kept alive after the cache had dropped them. Only scans are limited in number.

**Fix.** Few runs can work at once, but any number can wait. So a run pays for all that as soon as it waits, from the pool of queries. A cached table is paid for once, while anybody reads it.

| A run that waits for | May fill the pool to |
| --- | --- |
| Its client | Its limit, or an eighth more if it holds under 16 kB, as a driver's fetch of one row does |
| The engine | A quarter more. Under 16 kB it pays nothing. |

The overdraft lets small queries go on while cursors fill the pool, among them the one with which an operator finds their owner.

| Option | Verdict |
| --- | --- |
| Charge the pool of sessions | Not built. Cursors would then keep users from logging in. |
| Give each cursor one of the 256 places for scans | Not built. That is too many for a small heap, and too few for a large one. |

**Test.** `OpenCursorsTest`. Before the fix, its node died.

**Cost.** A node of 1 GiB holds 236 and 269 cursors of the tester's two queries. A read of a cached table takes a lock twice, which was not measured.

**Left.** Sizes are estimates. A point read that waits for the engine still counts only as its connection's 3 kB.
