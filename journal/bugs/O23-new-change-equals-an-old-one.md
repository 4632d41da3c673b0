# O23: a new change that equals an old one is passed over

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it shows.** A key has A, B, and A again with A's position, time and row. It stays at B.
`testing/known-bugs/sources/new-change-that-equals-an-old-one-is-passed-over.case` shows it.

**Why it is open.** Either Debezium or its producer has sent A again, or somebody has copied the record to set the row back, or a restored database has made the same change at the same place and microsecond.
The bytes are the same. Kafka's timestamp decides nothing either: under `LogAppendTime` a producer's retry gets a new one, and a copy can keep the old one. A doubt would fail reads at each of Debezium's crashes, and for good if only A is sent twice, although the manual promises that such repeats are passed over.
