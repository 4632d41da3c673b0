# K22: aborted events were counted after a partition moved

**Found by.** A tester of the connectors.

**How it showed.** After a reassignment, a replacement went from 4,001 orders to 6,201.

**Cause.** A bug in the broker: a follower that appends several transactions at once indexes them wrongly, so a short fetch gets an
incomplete list of aborted ones. Kafka's own consumer is misled alike.

**Fix.** A later fetch does list the transaction. The reader then fails, which stops the source or fails the backfill.

**Test.** `PartitionBufferTest`.

**What is left.** A live source has committed those events by then, and a reader that is opened between the events and their marker notices
nothing. Preventing it means holding each transaction until its marker is read, which takes unbounded memory or a second pass.
