# R21: a sink's transaction could commit without one of its records

**Found by** a reviewer, in [the page on sinks](../sinks.md#a-commit-without-its-position). It has not been seen again on a real broker.

**Cause.** Kafka's published source bears out the guess there. The sending thread evaluates `hasIncomplete()` before it takes the next transactional request, so a record
and a commit that both come in between are taken in the wrong order. The flush that was added closes that gap. But the results of all sends were still discarded,
and only the producer's own state stood between a failed record and a commit.

**Fix.** `KafkaTransaction` commits only after it has seen each record's acknowledgement.

It also flushes whenever its records pass the slice's buffer. Before, it could hold all of them, at a hundred times the size of their stored rows.

**Test.** `KafkaTransactionTest`, with a producer that would commit after a failed record.
All its cases failed when the flushes were later taken out.

**Cost.** A future for each record until the next flush.
