# Q22: `wait_for_offset` returned, and later reads lacked the event

**Found by** a tester of pins and subscriptions.

**How it showed.** `SELECT wait_for_offset(…), pin_epoch()` pinned the epoch from before the wait. The wait also returned under a
pin that lacked the event, and for a low offset of a topic that had been created again.

**Cause.** A statement gets its epoch before it runs. The wait ignored `read_epoch`, and compared offsets whatever log they
belonged to.

**Fix.** A wait beside a use of the epoch gets `0A000`. Under `read_epoch` the pin must have the event, or else it gets `55000`.
In `OffsetWait`, offsets that were already past the event count only once the source moves, is level with its topic or is paused.
After 20 s without that, the wait gets `57P03`.

**Test.** `SessionCallsTest`, `OffsetWaitTest`.

**Tried in vain.** A Kafka offset does not name its topic's id. So a topic that is made again within a second of the call, or
while its source is paused, still cannot be told from the old one.

**Cost.** While its brokers are unreachable, a wait for an event that was read earlier now waits for them.
