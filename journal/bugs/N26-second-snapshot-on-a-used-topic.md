# N26: a stopped sink's advice counted revenue twice

**Found by** a tester of release 0.6.0's streams.

**How it showed.** The error said "drop it and create it again". The same `CREATE SINK` then sent its snapshot after the orders that the topic had.

**Cause.** Nothing looked at what a new sink's topic held.

**Fix.** A sink with a snapshot is refused on a topic with records, unless they are of the cluster's other sinks or it has `shared_topic`. If the brokers are away at `CREATE`, its slices ask before they open. Every such advice now names an empty topic.

**Test.** `SinkSuccessorsTest.aSnapshotIsNotSentToTheTopicOfADroppedSink`.

**A fault of the first version.** Slices asked only while `sent_epoch` had not moved, but that rises through an empty snapshot without the brokers. They now ask until they have sent a key (`anEmptySnapshotDoesNotPassTheCheckWhileTheBrokersAreAway`).

**Cost.** Offsets are all that is asked for, so a topic with only aborted records counts as used.
