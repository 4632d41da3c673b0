# A hanging transaction in the progress topic kept all sinks from opening

**Found by** the fixer of the sinks, in a test that killed Kafka just after a commit.

**How it showed.** Kafka took the transaction for complete, but its marker was missing. Other slices said for good that the progress topic could not be read past that offset.
Cutting the last 78 bytes off that topic's log shows it every time.

**Cause.** Positions were read by a consumer of committed records, which waits behind any open transaction. [Fencing its writer](R62-progress-topic-troubles.md) frees
only one that the coordinator knows of.

**Fix.** `ProgressScan` reads all records and follows the markers itself, so no slice waits for another or fences it. A slice ends its own hanging transaction when it opens or is idle.

**Not taken.** The waiting slices could write the missing marker. But several would do so at once, and one's fence could abort another's attempt, and the committed position with it.

**Test.** `LostMarkersTest.aSinkOpensBehindTheHangingPositionOfOneThatIsGone`, which failed first.

**Cost.** If the slice never opens again, its transaction stays, and Kafka compacts the topic no further until `kafka-transactions.sh abort` ends it.
