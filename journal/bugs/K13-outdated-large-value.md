# K13: Debezium's placeholder took an outdated value

**Found by** a tester of the connectors, and a tester of sources and offsets.

**How it showed.** An update that changed a large value was rejected, or removed by compaction during a pause. The next update
left the value out, and got the one from before.

**Cause.** The stored row was taken for the key's previous record without proof.

**Fix.** A rejected record reaches its key, which is taken from its value if need be, and marks the columns that it may have
changed. A reader notes where compaction has left a hole, up to the log's end at that time, and each epoch commits these
`LogHoles`. Within one, a row from before it gives no values. Each hole keeps its own time, since the log may have been cleaned
again. That time is later than all that was read before, and a row whose time is after the update's counts as older, since a
producer's clock may have gone back. A gap from retention that a source resumes past is a hole without an end, and no other partition
takes a value from before it.
A value that cannot be given is [unknown](K24-unknown-values-left-rows-stale.md).

The gaps that a first read finds are mostly older than it, and then hide only the values of other partitions. Kafka does not date a gap,
but a log has one record of each key up to its last one. So at its first gap the reader looks for the last, and then checks that what it has
read is still there (`GapSurvey`). Gaps before that last one are harmless from then on, and any other is a hole. Each replica
is cleaned by itself, so the last gap is looked for again on another broker, or by another reader.

**Test.** `unchanged-value-after-rejection.case`, `UpsertSourceTest.aValueIsNotTakenFromBeforeAHoleInTheLog`, `UnknownValuesTest` and `HoleFinderTest`.

**Tried in vain.** The first fix rejected such updates whole, which left stock stale. It also
merged a hole into an earlier one, did not apply holes to rejected records, and took record times to rise. A tester of the
connectors showed the last two. Counting every gap after the first fetch made most large values of a compacted topic unknown in its
first view, as a tester of these fixes showed, so that was undone. A tester of the clients showed a value that was lent across a gap from retention.

**Cost.** After a hole, values are also unknown whose key lost nothing, since Kafka does not say what it removed or when.
A record whose key is nowhere readable cannot mark any row. A first read fetches a partition that has gaps twice.

**Keys that are written differently.** Compaction goes by a key's bytes, and a tester of these fixes showed that it keeps an old record whose key was written
differently. No row lends a value to a record among the gaps, where a key has two records only for that reason. After the last gap, such a record
looks like any other update. So each row has a hash of its key's bytes, and after a gap it lends values only to a record with the same hash, as
`DebeziumRestartTest` checks with Debezium's own records. Without a gap nothing is missing, so a change of converter costs no value. A row of an earlier release has no hash,
and lends as it did. Letting no row lend a value up to the end of the
first read was tried. It does end the wrong answer. But a sound insert and update then lost their large value too, because compaction had removed an
unrelated key's record. That would hit the newest updates of every compacted topic, so it was not kept.
