# V33: a replacement counted other events than its view, among scattered rejections

**Found by** a tester of the fixes to the decoders, and a tester of the first fix.

**How it showed.** A source of 64 partitions had rejected two events in each, and a view had started between them. After
`ADD COLUMN channel integer`, a replacement cut revenue from 64000 to 6400 with no error. After a missing schema was registered,
another went from 64 orders to 128.

**Cause.** Inside a joined span the verdict on an event is not known, and a replay that starts inside one was audited only from its end.

**Fix.** A replay that starts after its source's origins works out the tally of the rejections that it does not meet, and the source
keeps this cut for as long as a view starts there (`ViewCuts`). A later replay from there must come to the same tally. The upgrade takes
the cuts of existing views from the stored rejected events. A replay that starts inside a span without a cut gets `55000`.

**Test.** `RegistryTroubleTest.aReplacementCountsNoRejectedEventIfItsViewStartedAmongScatteredOnes`,
`RetentionTest.anAddedColumnDropsNoEventOfAViewThatStartedAmongScatteredRejections` and `ViewCutsTest`.

**Tried in vain.** The first fix doubted each rejection before the audit's start whose reason might be new. That needed a list of such
reasons, refused events that had always been rejected, and could not see an event that is now accepted. It was removed.

**Cost.** Each commit has 24 more bytes for each such start. A replacement that needs history also needs `history = 'discard'` in three
cases: an earlier release had deleted some of the source's rejected events, two views with the same start have judged events
differently, or the view moves into a joined span of another source.
