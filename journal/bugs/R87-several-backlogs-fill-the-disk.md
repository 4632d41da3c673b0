# R87: several sinks' backlogs filled a disk

**Found by** a tester of the sinks.

**How it showed.** Five sinks' brokers were away. None was given up, the disk filled, and unrelated writes and sources stopped.

**Cause.** A backlog was deleted only if it alone made a quarter of all growth, and grew fast.

**Fix.** Once a disk is short, the backlogs that cannot be sent count together, by their size. If the shortage would end without them, the largest goes, and the next only 20 s later.
That also covers one backlog that has grown slowly for days. Giving up all at once would lose sinks for which there is room.

**Test.** `SinksOnShortDisksTest`, whose case with six sinks failed without the fix.

**A fault of the fix.** A tester had another program fill the disk for 10 s, which cost a paused sink its backlog of 190 kB. The rule acted on the first report, and compared backlogs with
the live rows alone. It now waits for 30 s, and compares them with all of the node's files. The test's check of that wait failed first. The comparison has no test of its own.

**Cost.** Writes can be refused for half a minute or more, until the space is free.

**A second rule.** A tester lost a backlog of 12 kB to a shortage of 5 s, as under 0.4.0. The first rule, for a backlog that grows fast, had stayed beside the new one, and acted on a single report.
It is gone. No source waits for such a backlog either, since that wait lasts until 16% are free, and nothing would end it. `aBriefShortageSparesABacklogThatIsAllThatGrows` tests the shortage.
A backlog that grows fast now takes the disk down to 8% and beyond, where it used to go at 25%.

**What that fix costs.** A tester of it had a paused backlog grow by 4 MB a second on a disk of 400 MB. The disk filled during the 30 s, and larger writes got `53000` for 23 s. Release 0.4.0 deleted it sooner. The old rule could not come back, since it deleted confirmed changes needlessly.

**Fix of that.** There is no wait if the backlogs' own growth is about to fill the disk. `BacklogRoom` takes that growth from the slices' reports. The workers' figures for a relation
would not do, since they jump at each checkpoint and each new replica. A snapshot, a write that may still be taken back, and a new leader's first reports do not count.
The growth is compared with the most space that the store has had in the last minute, so a program that fills the disk briefly still costs no backlog.

**Tried.** With only the bound of 16%, the tester's script passed at 4 and 12 MB a second, and had four refusals at full speed. Hence the second bound of 25%, for three times the growth.

**Test.** `FastBacklogTest`. One case failed without the new rule, and the other when it went by the space that is free right now.

**Cost.** A backlog is lost if its growth would have ended within the last 16% or 25% of the disk.

**A fault of the wait.** A tester of the sinks cut one node of three off for 35 s. As it came back, a paused sink's backlog was deleted, with 67 GB free. The 30 s counted from the last report of a roomy disk, so silence passed for a shortage.
Now only the time between two reports of a short disk counts, and at most 10 s of it. The worker's latest heartbeat must also show under 25% free. `SinksOnShortDisksTest.aWorkersSilenceIsNoShortage` tests it.

**What that left.** A tester had four backlogs gain 10 MB a second on a disk of 400 MB. The others refilled the space of a deleted one within the 20 s before the next may go, and writes were refused for over 38 s.
A burst after a rest also got a refusal. Writes of 8 MB were refused for over a minute, with 13 MB free and the backlog still there. They do not count as growth while they can be taken back. Writes of 20 MB proved nothing, since some were refused without a sink too.

**Fix for keyed sinks.** They [fold](../sink-backlogs.md) before the disk is short. At first they did so once they took as much as they left free, and all three forms still had refusals: backlogs of 89 to 142 MB had left 64 to 150 MB of the 400.
With a sixteenth of the free space, each form passed in one run. `FastBacklogTest.itIsFoldedBeforeTheDiskIsFull` checks the size. The cost is that a sink can fold well below its `max_backlog`.

**What is left.** Appending sinks cannot fold. Four that gained up to 30 MB a second had 44 and 68 of 300 writes refused (`testing/known-bugs/sinks/appending-backlogs-fill-the-disk.py`).
Deleting sooner would trade committed changes for refusals that pass, and was not tried.
