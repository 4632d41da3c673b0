# B4: freshness passes 2 s in the fault checker's runs

**Found by** the fault checker.

**How it showed.** Most of [its runs](../fault-checker.md#the-runs-on-a341f000) had reads that trailed by over 2 s, soon after the load began or during a change of nodes.

**Cause.** Not established. Those runs have large writes, so [B3](B3-large-write-makes-views-stale.md) may be a part of it.

**Tried in vain.** With B3's fix, one run at 3,000 events a second with a `drain` still trailed by 10 s and more. Its nodes, broker and clients shared four
CPUs, which were 94 to 99% busy while it was stale. So that run cannot tell a wrong wait from a lack of CPUs. Two of the runs on eight cores were [repeated](../runs/promises-of-0.5.0.md).
One kept every limit, and the other was stale during a planned `replace`.

**Test.** The expected failure `faults/tables-trail-on-full-processors.py` repeats that run.

**A second checker.** A tester that had written no fix recorded 91,878 requests on 2d39999b under 30 faults, with CPUs that were 82% busy on average. No answer was wrong
and nothing confirmed was lost. 52 probes were up to 2.6 s stale in the first 10 s, and 14 just over 2 s during a join and a drain. After one one-way cut no epoch came
for 2.6 s, where 1.6 s are promised. That was seen once, and its cause is unknown.

**A trace.** The script's run on three CPUs trailed by up to 17 s, and at most 2% of them was idle while it was stale. The broker and the checker took a third, the nodes' compilers a fifth, and the lanes under a tenth.
The lag fell below 2 s once some 3% was idle. So these processors are simply full, as in [R39](R39-stale-after-a-fault-on-full-processors.md), which has what was tried.
