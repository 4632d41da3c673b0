# M10: a node ran out of memory under bursting views, queries and kills

**Found by** the review of release 0.2.0, once each: two nodes of 1.5 GiB died under 20 bursting views, queries and kills, and three after
a series of heavy statements.

**How it showed.** `faults/bursts-queries-and-kills-end-a-node.py` does both at once. With three nodes on three busy CPUs, a node died
of `OutOfMemoryError` in two runs of three.

**Cause.** In the one heap dump, queries held most of the 339 MB. A `count(DISTINCT …)` had 139 MB, where its limit was 64 MB: a set was
measured only when it might have doubled. A page of an `array_agg` had 60 MB on the worker, and was charged nothing.

**Fix, in part.** A set is also measured when it may have passed the limit. The collections of a page are charged.

**Test.** `LongStringsTest.aSetIsMeasuredBeforeItCanHaveOutgrownTheLimit`. The charge for pages has no test of its own.

**Cost.** A set or a collection that slipped through with up to twice the limit now gets `54000`. Near the limit it is measured more often.

**Still open.** The script still kills a node, and two more dumps show the same: 137 MB in the `ValueCounts` of one `count(DISTINCT …)` over
short texts, and 80 MB in the copies of one page of `array_agg`. A set is charged eight times its encoded size. By estimate, a million texts of seven
bytes take twice that, since each entry costs about 50 bytes and the arrays double. Charging the arrays' real size, and ending a page by the bytes
that it computes, are the next things to try.
