# M10: a node ran out of memory under bursting views, queries and kills

**Found by** the review of release 0.2.0, once each: two nodes of 1.5 GiB died under 20 bursting views, queries and kills, and three after
a series of heavy statements.

**How it showed.** `faults/bursts-queries-and-kills-end-a-node.py` does both at once. With three nodes on three busy CPUs, a node died
of `OutOfMemoryError` in one run of two.

**Cause.** Not known. The run that failed left no heap dump.

**Fix.** None.

**Test.** That script, which is expected to fail now and then.
