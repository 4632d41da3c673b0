# N17: by default, one bad value dropped its event from every view

**Found by** a tester of release 0.6.0's streams, and by a reading of the manual, which allowed it.

**How it showed.** An order had a value that did not fit, in a column that no view read. Its offset committed, and revenue lacked the sale for good. Only `tidemark.rejected_events` said so. A row of a Parquet file went the same way.

**Cause.** The default was `on_error = 'reject'`, because `'stop'` decoded each event twice.

**Fix.** The default is `'stop'`, which now [decodes each event once](../stopping-at-errors.md#decoding-once). A file with such a row is refused: by the leader's proof if views are live, and by the first view's reader otherwise.
The upgrade and a restore store `on_error = 'reject'` for existing sources (`OldDefaults`), so `SHOW CREATE` prints it.

**What the new default broke at first.**

- The advice at a truncate, `on_truncate = 'ignore'`, rejects that event, so the source stopped again. The same held for `on_default_value` and `on_null_array` with `'reject'`. Such a choice now goes before `on_error`.
  Reasons are only text, so a decoder without those options is asked whether it would have stopped at the event. `unknown_schema = 'reject'` still needs `on_error = 'reject'` beside it, and its error says so.
- The comparison of an upsert source's keys reads the topic with the source's options. It now always rejects, or it would stop at an event that the source had passed under an earlier `'reject'`.

**Cost.** One bad event holds up its views until an operator acts. One partition is decoded by one core at a time.

**Tests.** `KafkaRulesTest.byDefaultJustTheEventsBeforeEachPositionArriveAndNoBadOneIsPassed`, `StopAtErrorsTest.byDefaultABadValueThatNoViewReadsLosesNoUpsert`, and
`FilesTest.aFileWithAValueThatDoesNotFitIsRefusedAndEachAdvisedWayGoesOn`. `FetchingTest` counts the decoders, so a trial of sound events would fail it. `StoredConnectorsTest` shows that old sources still reject.
The tests that are about rejected events now ask for `on_error = 'reject'`, and are otherwise unchanged.
