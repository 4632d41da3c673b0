# N27: "what is left" of an upsert source had deleted rows

Found by a model that tested release 0.6.0's streams. An upsert source rested without views while retention took a delete and an update. The advised `history = 'available'` then served both old rows for ever.

**Cause.** A first view let the source pass the gap, and the source kept the rows that it had.

**Fix.** A source that has read anything, and whose next records are gone, takes no view under any option. The error says to drop it and create it again. No materialized view depends on it at that point, so that loses no total.

**A way round it.** The tester of history saw that `PAUSE` and `RESUME WITH (history = 'available')` recorded the gap first, so that the view found nothing missing and served a deleted key. That statement now gets the same refusal, from `OutdatedRows`, while the source has no view.

**Not built.** Emptying the source in place would spare the user two statements. But its rows, tombstones, counts of failing rows, holes and rejections all hang on its id, and each would need a way to start over. A new source is that way.

**Tests.** `BackfillStartsTest#noViewGetsTheStoredRowsOfAnUpsertSourceThatHasMissedRecordsSince`, and `ArchivedPastTest#anUpsertSourceThatRetentionHasOvertakenIsMadeAgainAsItsErrorSays`, which runs the advice.
