# K22: aborted events were counted after a partition moved

**Found by.** A tester of the connectors.

**How it showed.** After a reassignment, a replacement went from 4,001 orders to 6,201.

**Cause.** A bug in the broker: a follower that appends several transactions at once indexes them wrongly, so a short fetch gets an
incomplete list of aborted ones. Kafka's own consumer is misled alike.

**Fix.** The marker counts, whatever the list says. Events whose abort is in the same fetch are left out. If it comes in a later one, the
reader fails, which stops the source or fails the backfill.

**Test.** `PartitionBufferTest`.

**Tried in vain.** My first version waited for a later fetch to list the transaction. The reproduction still counted 6,201.

**What is left.** A live source may have committed those events by then, and a reader that is opened between the events and their marker
notices nothing. Preventing it means holding each transaction until its marker is read, which takes unbounded memory or a second pass.
