# H33: with one node down and another far away, writes take many round trips

**Found by** a tester of the fixes to storage, as a lead.

**How it showed.** One of three nodes was killed, and another was 350 ms away each way. An insert took 9.9 s, and 1.1 s with the third node running. In the
simulation at 700 ms, writes took 22 s and some failed. No answer was wrong.

**Cause.** Every commit needs the far worker, so nothing can be moved away from it. Why one write takes some fourteen round trips was not traced.
[L5's notes](bug-L5-mixed-histories.md) raised the time in the simulation from 5.6 to 10 s, and stay, since they prevent a loss.

**Not fixed.** No attempt was made.

**Test.** The expected failure `faults/far-worker-beside-a-dead-one-slows-writes.py`.
