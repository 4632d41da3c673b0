# K22: aborted events were counted after a partition moved

**Found by.** A tester of the connectors.

**How it showed.** After a reassignment, a replacement went from 4,001 orders to 6,201.

**Cause.** A bug in the broker: a follower that appends several transactions at once indexes them wrongly, so a short fetch gets an
incomplete list of aborted ones. Kafka's own consumer is misled alike.

**Fix.** Only a marker proves a commit. A fetch that ends inside a transaction is held, while `TransactionEnds` looks through what
follows for that marker and keeps nothing else. It reads uncommitted for that, since the marker may lie behind another, open transaction.
A marker counts as compacted only if the log lacks it up to where it ended at that fetch. A new leader may show less, and the fetch is then made again.

**Test.** `PartitionBufferTest`, and `KafkaRulesTest.aTransactionIsReadAlthoughItsMarkerLiesFarBehindAnOpenOne`.

**Tried in vain.** The first version waited for a later fetch to list the transaction, and still counted 6,201. The second stopped
the source at a late marker, when the events might have been committed already.

**Cost.** A backlog of a transactional topic is fetched about twice. Other topics are not affected.
