# M10: a node ran out of memory under bursting views, queries and kills

**Found by** the review of release 0.2.0, once each: two nodes of 1.5 GiB died under 20 bursting views, queries and kills, and three after
a series of heavy statements.

**How it showed.** `faults/bursts-queries-and-kills-end-a-node.py` does both at once. With three nodes on three busy CPUs, a node died
of `OutOfMemoryError` in two runs of three.

**Cause.** In the one heap dump, queries held most of the 339 MB. A `count(DISTINCT …)` had 139 MB, where its limit was 64 MB: a set was
measured only when it might have doubled. A page of an `array_agg` had 60 MB on the worker, and was charged nothing.

**Fix.** A set is also measured when it may have passed the limit. The collections of a page are charged.

**Test.** `LongStringsTest.aSetIsMeasuredBeforeItCanHaveOutgrownTheLimit`. The charge for pages has no test of its own.

**Cost.** A set or a collection that slipped through with up to twice the limit now gets `54000`. Near the limit it is measured more often.

**Still open.** The script fails only now and then, and too few runs were made to show that these were its only causes.
