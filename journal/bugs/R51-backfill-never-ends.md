# R51: a backfill that was slower than its source never ended

**Found by** the review of 0.4.0, in the manual.

**Cause.** A build waits until its replay meets the live reader, and nothing asked whether it ever would. Nor did anything for a replacement whose stored input kept growing.

**Fix.** `BackfillRace` fails such a build with `54000` after a minute of losing ground, against both the live reader and the log's end. Time in which backfills give way or the log cannot
be seen does not count. It must also have lost all that it had gained in this generation, so a peak does not end a long backfill.

| Other option | Why not |
| --- | --- |
| Slow the source down | Every other view would go stale for one that nobody reads yet. |
| Store the history as input, and create the view behind | It could never be read, and at its quota it would stop its sources. |

**Test.** `WholeVersionsTest.aBackfillFailsOnlyIfItKeepsLosingGround`. `aBackfillOutlastsOneBurst` there, and `BackfillRaceTest`.

**Two faults of the first rule,** which a reader of the code suspected. It compared the ends of a minute, so one burst in the last seconds failed a build that would have ended.
And stored input had to grow in every 5 s, where staying the same counted as growing, and batches 12 s apart never did. Now one rule serves both distances: the third lap of 20 s that ends
worse than ever fails the build. A new view whose stored input only stays the same is no longer created behind (`ReplacedViewsTest`).

**Cost.** A build that starts in a peak and would have caught up after it has to be run again.
