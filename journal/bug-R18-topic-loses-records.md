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

**What is left.** Kafka shows open and aborted transactions only to a login that may read the topic. Without that right, a sink shows `unreachable` while its transaction hangs,
but misses one that has shared the next one's fate. Demanding the right would stop sinks that followed the manual of 0.4.0.
Nothing tells what the topic held before this release first opens it, since 0.4.0 noted no offsets, and retention or compaction may rightly have removed any record.

A tester of this fix found that a slice mends only its own transactions, and only while it runs. A dropped sink's hangs for good, and its successor shows `running` behind it.
A paused sink's hangs until its writer opens again. Not tried yet: checking while paused, ending the transactions of the sinks that a slice fences, and an error whenever what was sent stays unreadable.
