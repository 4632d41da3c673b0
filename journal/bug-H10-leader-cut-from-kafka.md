# H10: a leader without a worker did not notice that it was cut off from Kafka

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** From the journal, and then in the simulation: events flowed, but every query with `max_staleness` failed.

**Cause.** Only the leader's monitors prove the tables fresh, and it handed on only when its own worker was cut off too.

**Fix.** It also hands on once all its sources have been unreachable for 15 s while workers read events. A leader that has never had an
answer stays, so the lead does not circle while a broker is down.

**Test.** `StalenessTest.aLeaderWithoutAWorkerThatReachesNoSourceHandsOnButOnlyOnce`.

**What is left.** A coordinator that is cut off already when it is elected cannot tell that from an outage, and stays.

**Cost.** An outage of one broker can cause one orderly change of the leader.
