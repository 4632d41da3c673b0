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

**Cost.** Each opening waits for a commit. So while the cluster cannot commit, a writer that has to open again does not send its backlog.

**What is left.** A tester of the fix created the successor before the `DROP`. It then spares the old sink, and never fences again. A slice should do so whenever a sink of its
topic has gone. That was not tried.
