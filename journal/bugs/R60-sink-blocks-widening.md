# R60: a sink blocked the widening of a column that it lacks

**Found by** a tester of the sinks.

**How it showed.** Once Kafka had removed an event, `ALTER COLUMN … TYPE` on the source of a sink got `55000`. So did a new sink with `snapshot = 'false'`.

**Cause.** A sink's new version read all of its input twice, to work out its difference from the old one. A sink without a snapshot asked for the history that it then left out.

**Fix.** A new version over the same input has no difference, and reads nothing. A sink without a snapshot starts from whatever its source has.

**Test.** `SinksTest.neitherWideningAColumnThatItLacksNorLeavingOutItsSnapshotNeedsHistory`.
This bug was [fixed twice](R60-sink-needs-history-that-it-does-not-send.md). Both tests pass without that other fix, and fail once both are taken out.

**Cost.** None.
