# V33: ADD COLUMN still dropped counted events, among scattered rejections

**Found by** a tester of the fixes to the decoders.

**How it showed.** A source of 64 partitions had rejected two events in each, and a view had started between them. After
`ADD COLUMN channel integer`, a replacement cut revenue from 64000 to 6400 with no error.

**Cause.** Inside a joined span the verdict on an event is not known, so [the column's default](bug-V6-added-column-drops-events.md) was not
used. A replay that starts inside the span is audited only from its end, so nothing noticed the loss.

**Fix.** If a replay rejects an event before the audit's start, and the reason is a field that does not fit an added column, the
build fails with `55000`. Other rejections there pass as before.

**Test.** `RetentionTest.anAddedColumnDropsNoEventOfAViewThatStartedAmongScatteredRejections`.

**Cost.** The replacement is also refused if such an event came after the column and was rightly rejected, since nothing records at
which offsets a column was added. `history = 'discard'` waives the check. An event in that range that is lost for another reason, such
as a schema that has left the registry, still goes unnoticed.
