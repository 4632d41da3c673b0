# K4: a replay passed over events that compaction had removed

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** A replacement counted 1 of 20 events, after the topic had been compacted for a while and then no longer was.

**Cause.** Only the topic's present `cleanup.policy` was checked.

**Fix.** Each replay is told up to which offsets the log was read before (`EpochPlan.Replay.wholeBefore`), and the reader fails at
a missing record below those. Markers and aborted records are still in the log, and so are no gaps. The live reader does the same
while it reads only for a build, and then fails the build without stopping the source.
A source also remembers that any of its readers has passed a hole
(`LogHoles.compacted`). A replacement through a newer view of that source is then refused, as it is while the policy is `compact`.

**Test.** `KafkaRulesTest.gapsInACompactedTopicArePassedUnlessAllEventsAreNeeded` and
`BackfillStartsTest.aNewerViewMayLackWhatCompactionRemovedBeforeItWasTurnedOff`.

**Cost.** A further view over a source that only appends needs `history = 'available'` if its topic has been compacted. A message
between nodes and a commit record have a new field. What earlier releases passed over is not known.
