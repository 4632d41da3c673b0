# R26: a sink skipped new writes after the cluster had lost commits

**Found by** a tester of the sinks.

**How it showed.** After `--lost-coordinators`, a sink was `running` but sent nothing until the epochs had passed its old position.

**Cause.** A cluster that goes back uses epoch numbers again. Only a restore gave sinks a new history, although old disks and lost coordinators begin one too.

**Fix.** An epoch that is stored outside is a `HistoryPoint`, with its generation and that generation's random id. The lineage tells whether it is ours, however the
cluster went back, and even if nobody knows that it did. The leader checks each writer's position before it may send, and stops the sink for good if the topic is ahead.
A sink that sent nothing of the lost commits goes on. Positions of release 0.4.0 have no generation, and are judged by their epoch alone until their slice sends again.

`RESUME` after a restore had a like gap. It looked only at the sink's own positions, and missed a sink that had been created in its place after the backup. It now refuses that too.

**Test.** `SinkHistoriesTest`.
The cases of the stop and of `RESUME` failed when their checks were later taken out.

**Cost.** Positions have a new format, which 0.4.0 cannot read.

**A sink that comes back.** A tester of the fix dropped a sink and created it again in the commits that were then lost. The old one returned, and ran on a topic with its successor's rows.
Positions now name their cluster, and a slice also shows the leader those of vanished sinks from after its own creation. Another cluster's sinks do not count, and neither do those that 0.4.0 ran.
`aSinkThatLostCommitsBringBackStopsIfItsSuccessorHasWrittenToItsTopic` failed first.

[Pins](R26-lost-pin-reads-another-history.md) had the same fault.

**A successor with another progress topic.** This was a lead, which we reproduced both with a restore and with an old disk. A sink's name now has a hash of its progress topic. So the brokers' list of
transactional ids leads to the positions of all sinks of a topic (`TopicNeighbours`). `KafkaSliceWriterTest.aSinkThatComesBackFindsASuccessor…` failed with that taken out. Each opening now needs that list, and so all brokers that coordinate transactions.

**Three ways past the check of `RESUME`.** A tester of the sinks found them, and each let a restored sink run on its successor's rows.

| Way | Cause | Fix |
| --- | --- | --- |
| Back the restored copy up, and restore that | Successors counted only from the latest restore's epoch. | They count from the end of the history in which the sink last wrote. |
| `RESUME` as the sink's view is replaced | The trial of the statement got "is being replaced", so nothing was checked. The real one ran after the switch. | A `RESUME` is checked whatever its trial gives. |
| Rename the sink to a name that its transaction has freed | The trial could not follow the `DROP`, and so lost the sink. | A `RESUME` also checks each sink whose rename could not be followed. |

For the second we first guessed that the sink's new id hid it. With only that mended, the test still failed. The third was first mended only for a `RESUME` whose trial failed. Another tester then freed another sink's name, so that the trial resumed that one. `SinkHistoriesTest` has a case for each.

The first fix has a cost. A sink that was resumed in the first copy, but had nothing to send, counts as having stood still, so a dropped neighbour passes for its successor. No fix of that was tried.

**Left.** The brokers forget an id after a week, and those of 0.4.0 have no hash. The topic's own records would show a successor, but do not tell it from a sink that runs beside this one.
Two pasts give the same input: this sink was dropped and a successor wrote, or another cluster's sink shared the topic all along. Both leave the same backup, the same position,
and later records from an unknown producer with an epoch in their header. A refusal would be right in the first, and would end a sound sink in the second.
