# V17: some views of 0.1.0 that may be wrong still answered

**Found by** the review of 14958fd2.

**How it showed.** After the upgrade, a duration of 5 s from Debezium still read as 1,388 hours. The uses of a `WITH` query kept
different rows of a tie.

**Cause.** Their stored rows or plans are from before the fix.

**Fix.** Both kinds fail with `55000` until their `CREATE OR REPLACE` is run again (`OldDefects`). `UnsettledTies` finds two
`row_number`s with the same order whose other columns differ, unless the order has a unique key. The catalog does not say which
`interval` came from a duration, so the Avro decoder reports such a field, and the views of 0.1.0 that read it fail at the next event.

Not fixed: an upsert source of 0.1.0 keeps its wrong durations, and so do the views over it. Nothing says under which release a row
came. Failing the whole source would take away its other columns and all its views, with no way back but to drop them. A view of events
goes on answering until its source gets one more event.

**Test.** `ChangedMeaningTest`. The expected failure shows both fixes on a real cluster of 0.1.0, beside the upserts.

**Cost.** A view fails if its rows can tie, even if none do, and its replacement needs the history of that ranking.
