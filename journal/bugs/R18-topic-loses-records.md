# R18: a sink ran on after its topic had lost records

**Found by** a tester of the sinks.

**How it showed.** A broker lost the tail of a sink's topic. The sink stayed `running`, and the topic lacked three rows and kept a deleted one.

**Cause.** A sink checked only its position, which lies in another partition.

**Fix.** A position also has the offset and leader epoch of the slice's last record in each partition. `TargetTopic` asks each new leader where that epoch has
ended: on opening, before commits, and every 5 s when idle. A transaction during which a leader changes is aborted, so the epochs are exact.

Comparing end offsets is not enough, since other slices fill the log up again. Reading the record back needs a right that sinks' logins were never asked for.

**Test.** `KafkaSliceWriterTest.aCrashStopsOnlyTheSliceWhoseRecordsWereLost…`. Its first version hung in about half of its runs. The broker's files showed why: killed just
after a commit, Kafka 4.4 logged the transaction as complete on its restart, and never wrote its marker. The test now waits for the markers before the kill.
It failed when the question to new leaders was later taken out.

**Cost.** One more round trip in each transaction, and some 15 bytes for each partition in a position. It was not measured. An idle sink now shows `unreachable` when its brokers are away.

## Lost markers

A tester of the fix cut off just a commit's marker, which lies after the mark. The transaction then hangs in that partition. It holds up all consumers, and ends as the
slice's next one does. So an abort can take committed records along, and after a lost abort marker, the next commit shows records twice. The tests showed both.

**Fix.** On opening, and for each partition with a new leader, `SliceMarkers` asks whether the slice's producer has a transaction open there. The position tells how that
had ended. An empty transaction with that partition and outcome then writes the marker again. The slice also waits until consumers can read up to its marks, reads the record
at each back, and stops if that was aborted. A transaction begins only once the one before has its markers.

**Not taken.** A last stable offset that stays below the mark may be another producer's doing, and it moves on after an abort that loses the records. Stopping instead of mending
would cost a new snapshot after a plain kill of the broker. Kafka's admin client can write only abort markers.

A position of 0.4.0 gets the partitions' ends as its marks when it is first opened. So any later loss before those ends stops the sink, even of another producer's records.

**Test.** `LostMarkersTest`. Its five tests with a crash were written first, and all failed. The other three guard against needless stops and a misread position.

**Cost.** One more round trip for each transaction, and four under a backlog. An opening reads one batch of each partition, and waits behind any transaction that is open before its marks.

## Paused and dropped sinks

A tester of that fix found that a slice mended only its own transactions, and only while it ran. A dropped sink's hung for good, and its successor showed `running` behind it.

**Fix.** A paused sink checks its topic as an idle one does. So does a restored one once it has been resumed, which its option `paused` now tells.
Each slice notes where consumers stand still (`Holdups`), and reports that after 10 s if its own records wait there. It goes on sending, or another producer's long transactions would throttle it.
After 4 s, a sink's first slice asks whose transaction that is. If it is another sink's, and its coordinator is done with it, the slice fences that one, reads its position, and writes the marker.

Only one slice does so, since a second one's fence would abort the commit. For the same reason, a new sink's fences now give open transactions a second to end.
A mender that dies between its two requests still leaves an abort. A living sink then notices that and stops, but nobody does for a dropped one.

A script with a relay before the broker later showed that a broken connection between the two requests was enough: the consumer got row 4 of 4 rows, and the successor showed `running`.
Both requests are now repeated for up to 10 s. `LostMarkersTest.aConnectionThatBreaks…` failed without that. `SinksAfterLostMarkersTest` has real nodes, with a running, a paused and a dropped sink. It failed when successors were kept from mending.

**A fault of that fix.** A tester of the sinks gave a topic five living sinks. Each one's first slice mended at about the same time, and in 2 of 52 topics a second one's fence aborted the commit. No sink showed an error.
Menders now take turns. Each writes a note to the owner's progress topic in a transaction that it leaves open, and waits until those that are open before its note have ended. It then looks again whether anything hangs.
The log's order decides, so this also holds between clusters, and Kafka ends the turn of a mender that dies. One that has waited 10 s tries again later.

One mender for each topic was not taken, since the chosen sink may be stopped, or lack the rights. The last stable offset would be a simpler sign of one's turn, but the same crash may have left a transaction hanging in the progress topic.
At first the sinks of all topics stood in one queue, and half of the tester's 20 topics still waited after 28 s. Those whose names show another topic no longer count.
`LostMarkersTest.sinksTakeTurns…` has that case, and failed without the turns.

**A wrong guess.** We first looked for the position in one progress topic. A run under load then dropped a sink of 0.4.0, whose name does not lead to its progress topic, and gave the successor another. The default is now tried too.

## A login that may not read its topic

Kafka shows open and aborted transactions only to a login with `Read`, and demanding that would stop sinks that followed the manual of 0.4.0. So such a slice does without seeing them:

- Before each transaction it commits marks that lie after the last one's markers. The loss of a marker then shows as the loss of records does.
- After an opening or a new leader it waits until nothing earlier is open. Where something stays open after its own records, it writes an abort marker, which is harmless there.

A position without marks had also been taken for one of 0.4.0, although an empty snapshot leaves one. A hanging abort after it would have been committed.

## Records lost under 0.4.0

Such a position names only the last epoch that was sent. `EpochSearch` reads each partition backwards for a record of it. The slice stops if there is none, and no gap or trimmed start can explain that.

**Test.** Two cases in `LostMarkersTest`, `KafkaSliceWriterTest.anEpochThatTheTopicLacks…`, and three in `SinkHistoriesTest`. All failed with the fixes taken out.
On real processes, a plain sink, one without `Read` and one on a compacted topic went through an upgrade and three kills of the broker under load, and none stopped.

**Cost.** One more question a second for each slice. Without `Read`, twice the transactions. A paused sink shows an error while its brokers are away.

**What is left.** A loss under 0.4.0 that spared some record of the last epoch, or after which that release went on. Only folding the whole topic and comparing it with the relation would show that,
and retention, compaction or another producer may rightly make them differ.
A partition that is empty because the broker lost it gives the same input as one to which no key was sent, since a position of 0.4.0 names no partition.

`testing/known-bugs/sinks/dropped-sinks-lost-marker-is-not-mended.py` shows one more form on real processes, for which no fix was built.

- Release 0.4.0 last ran the dropped sink. Its position has no offsets. Hanging records of the position's own epoch may be its last commit, or an aborted next part of that epoch. A guess would lose them or show them twice, so the successor names the offset and waits.

## A mender that is killed

That script also killed the successor's node between its two requests. Kafka has no single request that writes a commit marker for a client, so its coordinator aborted the transaction,
and the hanging records with it. A consumer got row 4 of 4 rows, and the successor showed `running`.

**Fix.** Before it waits for its turn, a mender commits a note with the hanging offset to its own progress topic. It then commits no position until it has read that record back, and stops if it was aborted.
Its next writer finds the note, and does the same. The script's successor is now `stopped`. The records are still lost to consumers, but no longer in silence.

The owner's position is now read once, before the fence. It counts only if the transaction still hangs after that. Without that second look, a living owner could end an aborted
transaction and commit another meanwhile, and the note would stop the mender for nothing.

**Not taken.** Reading back the last records of all dropped sinks at each opening would stop every later sink of the topic, also one that is created to repair it.
Finishing the commit after a restart would have to beat Kafka's timeout, and could not tell the mender's transaction from one of a living owner.

**Test.** `LostMarkersTest.aSinkThatFailsWhileItWritesAnothersCommitMarkerStopsAtItsNextOpening`. It failed when an opening ignored the notes.

**Cost.** A mender sends nothing until the marker is there. Its records would have waited behind the hanging ones anyway.

**What is left.** If the mender never runs again, only sinks that were waiting for their turn notice the loss.

## A second mending hid that the first had failed

A tester of the sinks had two slices of a dropped sink lose their last markers in one partition, and killed the successor between its two requests for the first.
Consumers lacked 10 of 20 committed rows, and the successor showed `running`.

**Cause.** A partition has one note. The restarted writer waited for consumers, mended the second marker meanwhile, and so replaced the first offset before it had read that record back.

**Fix.** Before it notes another offset in a partition, a mender reads the pending one back, and stops if that was aborted.

**Test.** Only the tester's script, which needs two transactions to overlap by chance. No test in CI covers this form.
