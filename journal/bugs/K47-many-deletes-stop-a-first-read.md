# K47: an outage stopped the first read of a partition with very many deletes

**Found by** reading, when the survey of a first read was written. A scripted log with 40,000 batches of deletes reproduced it: the reader stopped at offset 30,000 of 80,000.

**Cause.** After an outage no time excuses a gap, so each fetch must still have the deletes that the survey saw. The survey listed only 16,384 batches, to bound its memory.

**Fix.** `SeenDeletes` keeps a checksum of each further part of that size. A reader that would otherwise stop surveys its part again, and lists that if the checksum agrees.
Surveying the whole partition again for each part would have needed no checksums, but its cost grows with the square of the parts.

**Test.** `SeenDeletesTest.theReadGoesOnWhileAllDeletesAreThere`, which was seen to fail first. `itStopsBeforeOneThatHasExpiredSinceTheSurvey` checks both sides of a part's end.

**Cost.** In that case only, the later parts are fetched once more.

**A relapse.** The [comparison of keys](../comparing-keys.md) first came before that second survey, and would have stopped such a read under a short `delete.retention.ms`.
Reading found that, and `SeenDeletesTest.itNeedsNoComparisonOfKeysForThat` was seen to fail for it.
