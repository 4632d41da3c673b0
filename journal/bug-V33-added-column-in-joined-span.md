# V33: ADD COLUMN still dropped counted events, among scattered rejections

**Found by** a tester of the fixes to the decoders.

**How it showed.** A source of 64 partitions had rejected two events in each, and a view had started between them. After
`ADD COLUMN channel integer`, a replacement cut revenue from 64000 to 6400 with no error.

**Cause.** Inside a joined span the verdict on an event is not known, so [the column's default](bug-V6-added-column-drops-events.md) was not
used. A replay that starts inside the span is audited only from its end, so nothing noticed the loss.

**Fix.** If a replay rejects an event before the audit's start for a reason that may be new, the build fails with `55000`.
`Rejections.mayBeNew` lists these: an added column, a schema that is not in the registry, and the rules that came after 0.2.0. A
new rule belongs on that list.

**Test.** `RetentionTest.anAddedColumnDropsNoEventOfAViewThatStartedAmongScatteredRejections` and `IngestionTest`.

**Cost.** The replacement is also refused if such an event was rightly rejected at the time, since nothing records that.
`history = 'discard'` waives the check.

**What is left.** A tester of these fixes showed the other side: before the audit's start, a replay can accept an event that the source
had rejected. There was no time to try a fix. It needs the view's own tally of rejections to be stored.
