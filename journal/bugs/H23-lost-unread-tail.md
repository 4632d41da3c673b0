# H23: a lost unread tail held other sources back

**Found by.** A tester of the connectors.

**How it showed.** An unclean election took the unread tail of a partition. While that was quiet, no source that met it in a view read
anything.

**Cause.** The reader's idea of the log's end never fell, so it reported a backlog for ever.

**Fix.** It takes the end from each answer.

**Test.** `PartitionBufferTest.anUnreadTailThatIsLostLeavesNoBacklog`.
