# N36: a backfill passed over archived events of a compacted topic

Found by a model that tested release 0.6.0's history. The topic had been compacted before its archive began. A view with `history = 'available'` counted 1 of 20 later events that were all archived.

**Cause.** At a gap, a reader asked the archive about the fetch's first offset only. If that was not archived, it took the whole fetch from the broker, with its later gaps.

**Fix.** The archive answers where it begins to be whole, and the fetch is cut there. If the broker has nothing before that, the reader goes on in the archive.

**Test.** `ArchivedPastTest#availableHistoryHasWhatWasArchivedOfATopicThatHadLostRecordsBefore`.

**Left.** The cut is between batches. If the archive begins inside one batch, the rest of that batch still comes from the broker.
