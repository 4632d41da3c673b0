# R16: a broker that was cut off made a sink send changes twice

**Found by** a tester of the sinks.

**How it showed.** The progress topic's leader lost its link to Kafka's controller, but went on answering. After `RESUME`, changes arrived two or three times.

**Cause.** A writer asked any broker that claimed to lead where the progress topic ends, and took the last position before that.

**Fix.** A writer that opens first commits a note of its own there, and reads up to that. A deposed leader cannot have a record acknowledged, and cannot serve
reads that far. A slice also refuses a position behind any that it has seen or reported. That check alone would not do, since a slice that has moved has seen none.

**Test.** `KafkaSliceWriterTest.aBrokerThatHasLostTheLeadWithoutKnowingGivesNoOutdatedPosition`.
With the fix taken out later, two of its four slices got the outdated position. Which broker a client asks is random, so it can miss that.

**Cost.** One more transaction at each opening, and one more key for each slice in the progress topic.
