# R61: an INSERT that failed stopped a sink for good

**Found by** a tester of the sinks.

**How it showed.** With `max_backlog = '2MB'`, an `INSERT` of 400,000 rows got `23505`. The sink had nothing to send, but stopped and had to be created again.

**Cause.** The limit went by the whole outbox, which holds a large write's rows until they are taken back.

**Fix.** Only final changes count. Mostly those are the whole outbox. While they are not, a slice that is over its share of the limit counts them, in `SliceBacklog`.
Not judging a waiting sink at all would have been simpler, but large writes without a break would then have lifted the limit.

**Test.** `SinksBesideLargeWritesTest.aLargeWriteThatFailsIsNoBacklog`, and the test after it for the limit.
The first failed when the fix was later taken out. The second passed with waiting sinks not judged at all, so
`theChangesFromBeforeAWaitAreABacklogDuringIt` was added, which then fails.

**Cost.** A sink that never stops waiting, and whose slices are uneven, can reach twice its limit. The guard of the disks still counts everything.
