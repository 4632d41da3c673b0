# Q22: `wait_for_offset` returned, and later reads lacked the event

**Found by** a tester of pins and subscriptions.

**How it showed.** `SELECT wait_for_offset(…), pin_epoch()` pinned the epoch from before the wait. The wait also returned under a
pin that lacked the event, and for a low offset of a topic that had been created again.

**Cause.** A statement gets its epoch before it runs. The wait ignored `read_epoch`, and compared offsets whatever log they
belonged to.

**Fix.** A wait beside a use of the epoch gets `0A000`. Under `read_epoch` the pin must have the event, or else it gets `55000`.
In `OffsetWait`, the offsets of a stopped source give `55000`. The wait goes on until the leader has seen the source's own topic
after the call, or has had 3 s to stop it.

**Test.** `SessionCallsTest`, `OffsetWaitTest`.

**Tried in vain.** Failing whenever there is no such sign broke waits while the brokers are down, which must go on working. Judging
the sign by the gateway's clock failed under skew. A sign from the last second, a pause and moving offsets were all taken for proof
at first, and each can come from the old topic. So can an event that arrives during the call. Waiting without a limit closed the last gap,
but then every such call hung through an outage of Kafka, where 0.2.0 answers and its tests demand that. It was undone.

**Cost.** A wait takes about 0.3 s, and 3 s in an outage. The waits of one statement share that time; at first each took its own. A Kafka offset does not name its topic's id, so the old topic's event still
counts while the brokers are out of reach. Nothing can tell the two cases apart then.

**Since then,** the case that was left [stops or fails](../gaps.md).
