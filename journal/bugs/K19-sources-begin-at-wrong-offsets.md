# K19: a source or a replacement began at the wrong offset

**Found by.** A tester of sources and offsets.

**How it showed.** With a Kafka transaction open, `start_at` began at that transaction: 55 events for 5. With `history =
'discard'`, or beside the old source, a source that starts earlier had its history skipped: 5 for 55.

**Cause.** `KafkaMonitor` asked for the start among committed records, which end at the first open transaction. `BackfillStarts`
started every source of a topic where the old version had.

**Fix.** The start is looked up among all records. The old version's start applies only to a source that takes the place of one of
its own, and never with `history = 'discard'`.

**Test.** `KafkaRulesTest.anOpenTransactionDoesNotMoveWhereASourceBegins` and
`BackfillStartsTest.anEarlierSourceIsReadFromItsBeginningUnlessItTakesTheOldOnesPlace`.
