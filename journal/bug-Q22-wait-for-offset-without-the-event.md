# Q22: `wait_for_offset` returned, and later reads lacked the event

**Found by** a tester of pins and subscriptions.

**How it showed.** `SELECT wait_for_offset(…), pin_epoch()` pinned the epoch from before the wait. The wait also returned under a
pin that lacked the event, and for a low offset of a topic that had been created again.

**Cause.** A statement gets its epoch before it runs. The wait ignored `read_epoch`, and compared offsets whatever log they
belonged to.

**Fix.** A wait beside a use of the epoch gets `0A000`. Under `read_epoch` the pin must have the event, or else it gets `55000`.
In `OffsetWait`, the offsets of a
stopped source give `55000`. If a source is past the event and gives no sign of following its topic, the leader gets 3 s to stop it.

**Test.** `SessionCallsTest`, `OffsetWaitTest`.

**Tried in vain.** Failing whenever there is no such sign broke waits while the brokers are down, which must go on working. Judging
the sign by the gateway's clock failed under skew. A Kafka offset does not name its topic's id. So a topic that is made again within a second of the call, or
while its source is paused, still cannot be told from the old one.

**Cost.** While its brokers are unreachable, a wait for an event that was read earlier takes 3 s.
