# N6: dropping a sink discarded its last changes

**Found by** a tester of release 0.6.0's streams.

**How it showed.** One transaction dropped an appending sink, widened a column and created the sink again without a snapshot. The orders of the last epochs never reached the topic, and nothing said so.

**Cause.** A sink that left the catalog lost its outbox, whatever was in it.

**Fix.** `SinkDrops` finds the sinks that a statement would drop, by whatever cascade, and holds it until they have sent what was committed before it. After 10 s it gets `55000`. To pause the sink gives its changes up, with a warning.

Waiting alone cannot mend the transaction: events go on coming between the old sink's last report and the new one's first epoch. So `SinkHandovers` cuts the topic at one epoch. The old sink keeps what follows in a span, in case the transaction fails,
and the new one is published once the old one has sent all up to the cut. The cut is in the commit record, so it outlasts a leader. Nothing is sent for the cut itself, so the new sink must have the same rows and keys ([N220](N220-handover-left-changed-rows-out.md), [N221](N221-handover-changed-the-keys.md)).

**Test.** `SinkSuccessorsTest`, and `KafkaSinksTest.aColumnIsWidenedUnderASinkWithEachEventOnceAndItsTopicTakesNoSecondSnapshot`.

**A fault of the first version.** It let any sink go that had an error and had not yet sent an epoch, so that mistyped brokers need no `PAUSE`. That also covered a successor whose brokers went away just after a handover. Now only an unsent snapshot counts.

**Another.** A sink that waits for its view may go if its backlog is empty, and a new leader took the lack of reports for that. A tester read this in the code, and the simulation showed it once the reports were lost. Now every slice must have reported: `aNewLeaderKeepsAWaitingSinksChangesFromADropBeforeItHasHeardOfThem`.

**Cost.** A drop takes a few epochs longer, and one of a sink that cannot send needs a `PAUSE` first.
