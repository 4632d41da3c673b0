# R18: a sink ran on after its topic had lost records

**Found by** a tester of the sinks.

**How it showed.** A broker lost the tail of a sink's topic. The sink stayed `running`, and the topic lacked three rows and kept a deleted one.

**Cause.** A sink checked only its position, which lies in another partition.

**Fix.** A position also has the offset and leader epoch of the slice's last record in each partition. `TargetTopic` asks each new leader where that epoch has
ended: on opening, before commits, and every 5 s when idle. A transaction during which a leader changes is aborted, so the epochs are exact.

Comparing end offsets is not enough, since other slices fill the log up again. Reading the record back needs a right that sinks' logins were never asked for.

**Test.** `KafkaSliceWriterTest.aCrashStopsOnlyTheSliceWhoseRecordsWereLost…`. Its first version hung in about half of its runs. The broker's files showed why: killed just
after a commit, Kafka 4.4 logged the transaction as complete on its restart, and never wrote its marker. The test now waits for the markers before the kill.

**Cost.** One more round trip in each transaction, and some 15 bytes for each partition in a position. It was not measured. An idle sink now shows `unreachable` when its brokers are away.

**What is left.** Release 0.4.0 noted no offsets, so the loss of what it sent is not noticed. A tester of the fix found that the loss of just a commit's marker
is not either, since a mark lies before it. Requiring one more offset would be wrong, because a marker may rightly come in a later leader epoch. No fix was tried.
