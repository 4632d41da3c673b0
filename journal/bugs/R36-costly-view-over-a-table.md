# R36: a costly view over a table was never left behind

**Found by** a tester of views.

**How it showed.** A background view with a costly filter read a cheap critical view of a table. Under a series of inserts, the critical one refused 154 of 233 reads.

**Cause.** `CostlyViews` looks for a culprit only once an input falls behind, and `SourceBacklogs` knew that only of Kafka's offsets.

**Fix.** A table falls behind if epochs are slow, if a large write is being applied to it, or if a view over it that is not paced has work left. The rules for whom to blame are the same as for a source.

**Cost.** Such a view can now be behind after a write that it used to slow down, and so hold up a pin.

**Test.** `CostlyViewsTest.aCostlyViewOverATableIsLeftBehindOnceAnotherHasToWait`.

**Left.** The same run now has 8 refusals in 203 reads. We take them to be from before the verdict, which is [B36](../../docs/known-issues.md).
