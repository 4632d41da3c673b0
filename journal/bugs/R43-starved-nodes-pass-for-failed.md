# R43: starved nodes passed for failed ones

**Found by** readers of this journal.

**How it showed.** Leaders changed, workers were given up and connections dropped, with no fault. In a run of the fault checker on three CPUs, such an election cost 4.7 s without a commit.

**Cause.** A silent node is spared only if it answers that it is busy. That takes CPU time, and a reader that has run in the last 0.3 s. A starved node has neither.

**A wrong guess.** We suspected that lanes of low priority hold up the JVM's safepoints. In another such run the longest under load took 0.13 s, and a leader has 0.4 s.

**Fix.** A node that judges also looks at itself. If Linux says that its thread has waited for a CPU over a quarter of the time (`CpuShortage`), it allows leaders, workers and connections 4 s of silence.
A closed port still counts at once. Late timers would be no such measure, since a pause or a slow disk causes them too.

Three nodes shared one CPU with busy loops for 40 s, while a client created views and wrote. Each cell is one run.

| Busy loops | Before: new generations, dropped connections | After |
| --- | --- | --- |
| 4 | 2, 2 | 0, 0 |
| 8 | 1, 3 | 0, 2 |
| 24 | | 0, 7 |

Half or all of the statements failed under their limit of 8 s, before and after.

**Test.** `StarvedNodesTest`, whose three pauses each began a generation without the fix, and `CpuShortageTest`. The former script, with sixteen nodes on two CPUs, passed before the fix although two connections dropped.
`faults/busy-processors-pass-for-failures.py` now counts those too, and has the last row's load. The former is back as `faults/sixteen-nodes-on-two-processors.py`, with that count added. It passed its one run with the fix.

**Cost.** On starved processors, a node that really hangs or is cut off is noticed up to 4 s later. A tester suspected the same of a killed leader, which proved wrong.
Three nodes shared three CPUs with 12 busy loops. These are the seconds from the leader's fault to the next generation:

| Fault | 0.4.0 | With the fix |
| --- | --- | --- |
| Killed | 3.0, 1.9, 1.5 | 2.9, 1.7, 2.1 |
| Paused | 1.7 | 5.2 |

The pause keeps its cost, since a starved node can be just as silent on all its connections.

**Left.** Silences of over 4 s, and a node that is starved while those that watch it are not. Neither can be told from a pause.
With the fix, one of two runs of the fault checker still had two elections as its load began. A shortage takes half a second to measure, which is the likely cause.
