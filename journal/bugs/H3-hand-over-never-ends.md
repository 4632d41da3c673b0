# H3: a hand-over of the log never ended

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** Two workers failed during `set_coordinators`, and no epoch committed again although all nodes were back.

**Cause.** A shard lost a replica before the first barrier, which is no reason to recover, but a leader that abdicates admits no replica.

**Fix.** A leader that abdicates and lacks a replica recovers, and so hands over at once.

**Test.** `StallsTest.aHandOverThatLosesAReplicaBeforeTheFirstBarrierEnds`.
