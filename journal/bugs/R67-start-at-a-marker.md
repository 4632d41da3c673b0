# R67: `start_at` began at a transaction's marker

**Found by** a tester of Kafka sources.

**How it showed.** Ten days of orders were copied in transactions. A source that was to begin on day 8 counted from day 2.

**Cause.** Kafka's look-up by time also matches markers, which bear the broker's time, and aborted records.

**Fix.** `StartSearch` reads on from that offset to the first committed event that is late enough. Once a source's first offsets are committed, no later leader looks for them again.

**Cost.** One fetch for each partition, and in a copied topic all that lies between the first marker and the start.

**Test.** `KafkaRulesTest.neitherAMarkerNorAnAbortedRecordIsWhereASourceBegins`.

**Second fix.** A record of an open transaction still counted as the start. If that was aborted, the source counted the earlier-dated events behind it.
The search now reads on to the first event that is sure to count. If an earlier-dated record of another transaction or producer comes first, the start depends on the outcome.
The source then says so, and looks again until the transaction has ended. Waiting for every open transaction would have held up sources whose events are the same either way.

The tests are `aStartThatDependsOnAnOpenTransactionWaitsForItsEnd`, which was seen to fail first, and `itDoesNotWaitIfTheSameEventsFollowEitherWay`.
Each look repeats the search, and a first view fails if the wait lasts over 15 s. A source that has begun keeps its offsets.
