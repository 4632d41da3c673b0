# One unreachable broker blocked new sinks

**Found by** a reader of the fix of [R17](R17-dropped-sink-overwrites-successor.md), as a lead.

**How it showed.** A second broker had no partitions, and an address that did not answer. No new slice opened in a minute.

**Cause.** A new slice asks all brokers for the transactional ids of dropped sinks, and needed every answer.

**Fix.** It does without those of brokers that coordinate no transactions. It still waits for one that does, or if its login may not describe `__transaction_state`,
since that broker may have a writer that must be fenced.

**Test.** `KafkaSliceWriterTest.aBrokerThatHasNothingAndCannotBeReachedHoldsUpNoNewSink`, which failed first.

**Cost.** None. Such a broker still delays a new slice by 5 s, and again each time that Kafka's client picks it for its first question.
