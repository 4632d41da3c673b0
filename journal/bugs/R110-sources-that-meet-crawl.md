# R110: sources that meet in a view crawled through a backlog

**Found by** a tester of R94's fixes, which had caused it. Release 0.4.0 does not have it.

**How it showed.** Two sources read about one batch an epoch if 10 to 30% of their records were late. So they did with true times, in a backlog of 48 partitions that did not fit the fetch buffers.
Minutes passed where 0.4.0 took seconds. No count was wrong.

**Causes.** Each source waits at the time up to which the other guesses that it has a few epochs' input. One late batch, or one partition without a buffer, made that guess far too early.
Those waits also kept the cut's window small, and in a small window the partitions kept taking each other's buffers.

**Fix.** `Reach` checks each guess against the events that were then read. After one that stood for too few, the next ones cover a least span, which grows until they stand for enough.
The cut of sources that meet reaches at least to the earliest of their guesses.

**Not enough at first.** Doubling the span took dozens of epochs. Aiming at half of the guessed events kept the intake at its floor. With both mended, the large backlog still crawled, and only a trace of each cut showed the window.

**Test.** `AlignmentTest.aSparseHistoryIsReadInFewEpochs` fails without the longer cut. `ReachTest` tests the new class alone. These are single runs of the tester's backlogs, on a machine whose load varied widely:

| Backlog | Before | After | 0.4.0 |
| --- | --- | --- | --- |
| 40,000 events whose batches begin late | 2,682 in 25 s | All in 3.8 s | |
| 80,000, with 30% of the batches late | 2,825 in 7 s | All in 3.3 s | All in 2.0 s |
| 480,000 large ones in 48 partitions | 21,875 in 15 s | All in 12 to 13 s | All in 6.9 s |

R94's first script still had no wrong epoch, after a pause or a quiet hour.

**Cost.** Such backlogs still take up to twice as long as under 0.4.0. By reading, R94's open form no longer needs a quiet stretch, since a guess that is too late now also lengthens the cut.
A tester showed another form of R94 that stays. A span that has grown over late records in a quiet stretch lets a light source run through the busy stretch behind it, if that has large records
(`sources/late-batches-let-a-light-source-run-ahead.py`).
