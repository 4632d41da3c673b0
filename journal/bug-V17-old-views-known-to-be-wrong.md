# V17: some views of 0.1.0 that may be wrong still answered

**Found by** the review of 14958fd2.

**How it showed.** After the upgrade, a duration of 5 s from Debezium still read as 1,388 hours. The uses of a `WITH` query kept
different rows of a tie.

**Cause.** Their stored rows or plans are from before the fix.

**Fix.** A view that read durations fails with `55000` until its `CREATE OR REPLACE` is run again (`OldDefects`). The catalog does not say which
`interval` came from a duration, so the Avro decoder reports such a field, and the views of 0.1.0 that read it fail at the next event.

Not fixed: an upsert source of 0.1.0 keeps its wrong durations, and so do the views over it. Nothing says under which release a row
came. Failing the whole source would take away its other columns and all its views, with no way back but to drop them. A view of events
goes on answering until its source gets one more event. The uses of a `WITH` query can still keep different rows of a tie.

**Test.** `ChangedMeaningTest`. The expected failure shows the fix on a real cluster of 0.1.0, beside the upserts and the ties.

**Tried in vain.** For a while a view failed if its text had the word `WITH` and its plan had two `row_number`s with the same order
and different other columns. A tester of the views' fixes showed that this failed right views, such as a user's last page view joined
with their last purchase. Without Kafka's history their rows could then only be discarded. The stored plan does not say which rankings
came from one `WITH` query. Even knowing that would not do, since such a view is right as long as no rows tie. The check was removed,
and `twoDifferentRankingsOfTheFirstReleaseGoOn` keeps it out.

**Cost.** The replacement of a view that read durations needs their history.
