# H10: a leader without a worker did not notice that it was cut off from Kafka

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** From the journal, and then in the simulation: events flowed, but every query with `max_staleness` failed.

**Cause.** Only the leader's monitors prove the tables fresh, and it handed on only when its own worker was cut off too.

**Fix.** It also hands on, to the next coordinator in turn, once all its sources have been unreachable for 15 s while workers read events. A
leader that has never had an answer waits 2 minutes.

**Test.** `StalenessTest.aLeaderWithoutAWorkerThatReachesNoSourceHandsOn`.

**Tried in vain.** At first a leader that had never had an answer stayed for good, which left out one that is cut off already when it is
elected.

**Cost.** A coordinator cannot tell this from the outage of one broker, during which the lead passes on in order every 2 minutes.
