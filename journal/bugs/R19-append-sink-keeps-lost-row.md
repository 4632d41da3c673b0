# R19: an appending sink kept a row that its view had lost

**Found by** a tester of the sinks.

**How it showed.** An event that only a view's old version counts came just before the switch. The replacement was accepted, and the topic kept the row.

**Cause.** The check ran when the build was found ready, some epochs before the switch. The sender knew of that gap, and dropped the negative row.

**Fix.** `SwitchGuard` runs the check on each of those epochs before it commits. One that fails it runs again with the new version, so the row is never sent.
A negative row that release 0.4.0 has left in an outbox now stops the sink.

**Test.** `AppendingSinkSwitchTest`. `SinkTransactionTest` gives the stop an outbox with a negative row, and failed without it.
With the guard taken out later, the first test failed because that stop took effect.

**Cost.** A rollback, when such an event comes in those epochs.
