# R17: a dropped sink overwrote its successor's rows

**Found by** a tester of the sinks.

**How it showed.** A node was frozen for 2.5 s while a sink was dropped and created again. It then sent the old sink's backlog, and 7,560 of 20,000 keys stayed old.

**Cause.** Each sink has transactional ids of its own, so nothing fenced the old one.

**Fix.** It has two halves, and neither relies on a clock.

- A slice that has no position yet fences all writers of its topic, except those of the cluster's present sinks. It finds them in the progress topic, and among the
  brokers' transactional ids, which now have a hash of the topic in them.
- A writer that has opened sends only after an epoch has committed that was proposed later, and still has its sink (`SliceOpenings`). So a fenced one cannot just open again.

We first thought of marking the dropped sink as retired in the progress topic. That needs a stored list of dropped sinks, and a restored copy that drops its paused
sink must not retire the original's. Fencing needs no such knowledge: another cluster's sink merely opens again.

The first version had every new slice fence every old one. With 32 of each they contended until all timed out, for good, which `KafkaSinksTest` caught.
Now they go in random order, and leave out those that have been fenced.

**Test.** `KafkaSliceWriterTest.aNewSinkFencesOnlyThoseOfItsTopicThatAreGone` and `SinkHistoriesTest.aWriterThatOpensAfterItsSinkWasDroppedSendsNothing`.
Each failed when its half was later taken out.

**Cost.** Each opening waits for a commit. So while the cluster cannot commit, a writer that has to open again does not send its backlog.

## A successor that existed already

A tester of the fix created the successor before the `DROP`. It spared the old sink, and never fenced again.

**Fix.** The commit that first lacks a sink notes it in the progress of its topic's other sinks. Each of their slices fences it before it sends or reports anything of that epoch.
The note goes once `sent_epoch` has reached the epoch, so it survives failovers, pauses and outages.

**Not taken.** A slice could fence when a name leaves its orders, but one that moves meanwhile never sees that. Fencing all strangers at each opening would have two clusters'
sinks fence each other for ever. A `DROP` that fences before it returns cannot end while the brokers are away.

**Test.** `SinkHistoriesTest.aDroppedSinkSendsNothingAfterTheLaterChangesOfOneThatExistedAlready`. It was written first, and a deleted row came back in both of its cases.

**Cost.** Commit records gain a field. While both sinks exist, their records have no order with each other, as those of any two producers. The manual now says so.
