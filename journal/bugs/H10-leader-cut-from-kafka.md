# H10: a leader without a worker did not notice that it was cut off from Kafka

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** From the journal, and then in the simulation: events flowed, but every query with `max_staleness` failed.

**Cause.** Only the leader's monitors prove the tables fresh, and it handed on only when its own worker was cut off too.

**Fix.** It also hands on, to the next coordinator in turn, once a source has been unreachable for 15 s while workers read its events. A
leader that has never had an answer waits 2 minutes.

**Test.** `StalenessTest`.

**Tried in vain.** At first a leader that had never had an answer stayed for good, which left out one that is cut off already when it is
elected. Then all sources had to be unreachable, and a tester of the core kept a leader in place with a second one.

**Cost.** A coordinator cannot tell this from the outage of one broker, during which the lead passes on in order every 2 minutes.
While no events come, nothing shows that others reach the source, and a leader without a worker stays.
