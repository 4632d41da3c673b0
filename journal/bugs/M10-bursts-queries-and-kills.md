# M10: a node ran out of memory under bursting views, queries and kills

**Found by** the review of release 0.2.0, once each: two nodes of 1.5 GiB died under 20 bursting views, queries and kills, and three after
a series of heavy statements.

**How it showed.** A script did both at once for 70 s. With three nodes on three busy CPUs, a node died of `OutOfMemoryError` in three runs
of four.

**Cause.** In the heap dumps, queries held most of the memory. One `count(DISTINCT …)` over short texts had 137 MB under a limit of 64 MB: a
set was charged eight times its encoded size, but each entry took up to 140 bytes. The copies of one page of `array_agg` had 80 MB, since a
page ended by its stored bytes and not by what was computed from them. Groups and sets of a page were charged nothing.

**Fix.** Each accumulator of a query tells a meter what it is about to allocate, on gateways and workers alike. `count(DISTINCT …)` has a
packed set, of about 25 bytes for a short value. A page ends once its groups take 4 MB, and a scan takes fewer rows at a time if it makes long
strings of them. A page is charged for the copies that it needs on its way out.

**Test.** `AggregateMemoryTest`. The script then held in three runs of three, and was deleted. No test repeats its whole load.

**Cost.** Groups that hold objects are charged for them, so about half as many fit with a sum of floats or an `array_agg`, and a third as
many values in a `sum(DISTINCT …)`. More values fit in a `count(DISTINCT …)`.

**Tried in vain.** Measuring a set whenever it might have passed the limit, and charging a page's collections, left the script failing.
