# V17: some views of 0.1.0 that may be wrong still answered

This is how it stood in release 0.3.0. Since then, [the upgrade judges such state](../judging-old-state.md).

**Found by** the review of 14958fd2.

**How it showed.** After the upgrade, a duration of 5 s from Debezium still read as 1,388 hours. The uses of a `WITH` query kept
different rows of a tie.

**Cause.** Their stored rows or plans are from before the fix.

**Fix.** The catalog does not say which `interval` came from a duration, so the Avro decoder reports such a field. A worker reads a source's
last events again for that (`DurationProbe`). `OldDefects` then marks the column, in an upsert source that a view of 0.1.0 reads, and in the views that have
state from that release, also through replacements. A read gets `55000` only if its result depends on that column's values (`ColumnUses`).
A view's `CREATE OR REPLACE` mends it, and an upsert source has to be created again.

Not fixed: the wrong values are served until an event has been read, which takes a moment after the upgrade, or a new event if Kafka has
none of the old ones. Some views that 0.2.0 replaced do not say that their state is older, and
an upsert source whose views were all replaced or dropped does not say so of its rows. The uses of a `WITH` query can still keep
different rows of a tie.

**Test.** `ChangedMeaningTest`, `WrongDurationsTest` and `DurationProbeTest`. The expected failure shows the fix on a real cluster
of 0.1.0, beside the ties and an empty topic.

**Tried in vain.** At first the probe ended for all partitions if retention had removed the last events of one. It now asks where they begin,
and reads what is left.

The first check of durations failed the whole view. A tester of the operator's tools showed that this took right totals
away for good once their history was gone, and that a replacement before the next event escaped it. A missing `key_version` was then
taken for a sign of 0.1.0, which failed the right durations of upsert sources from 0.2.0, as a tester of these fixes showed.

For a while a view failed if its text had the word `WITH` and its plan had two `row_number`s with the same order
and different other columns. A tester of the views' fixes showed that this failed right views, such as a user's last page view joined
with their last purchase. Without Kafka's history their rows could then only be discarded. The stored plan does not say which rankings
came from one `WITH` query. Even knowing that would not do, since such a view is right as long as no rows tie. The check was removed,
and `twoDifferentRankingsOfTheFirstReleaseGoOn` keeps it out.

If the topic is empty, nothing says which intervals came from durations. Taking them all for such was tried, and does stop the wrong view. It also failed
a right view of intervals that had come as strings, whose replacement was then refused for want of history. It would do so after any restart
that finds a quiet topic empty, so it was not kept.

**Cost.** The replacement of a view that read durations needs their history. Nothing says under which release an upsert source got a row,
so its column fails for all rows.
