# R67: `start_at` began at a transaction's marker

**Found by** a tester of Kafka sources.

**How it showed.** Ten days of orders were copied in transactions. A source that was to begin on day 8 counted from day 2.

**Cause.** Kafka's look-up by time also matches markers, which bear the broker's time, and aborted records.

**Fix.** `StartSearch` reads on from that offset to the first committed event that is late enough. Once a source's first offsets are committed, no later leader looks for them again.

**Cost.** One fetch for each partition, and in a copied topic all that lies between the first marker and the start.

**What is left.** A record of a transaction that is still open counts as the start, even if it is aborted later. A source that has begun keeps its offsets.

**Test.** `KafkaRulesTest.neitherAMarkerNorAnAbortedRecordIsWhereASourceBegins`.
