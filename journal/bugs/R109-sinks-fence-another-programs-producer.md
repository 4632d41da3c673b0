# R109: a sink fenced another program's producer

**Found by** a model that read the fix of [R18](R18-topic-loses-records.md).

**How it showed.** A producer with the id `tidemark-importer-1` shared a sink's topic, and the broker lost its commit marker. Its next transaction got `InvalidProducerEpochException`.

**Cause.** A sink mends the hanging transactions of other sinks. It knew them by the start of their ids, and fenced one before it looked for its position.

**Fix.** It looks for the position first, and fences only a slice that has one. It then asks once more whether the transaction hangs, since the owner may be mending it by now.

**Test.** `LostMarkersTest.anotherProgramsProducerIsNotFencedForItsName`, on a real broker. It was written first, and failed.

**A second cluster.** We ran two clusters on one broker, with one progress topic, and had the second create sinks while the first was sending.

| The new sink's topic | The first cluster's sink |
| --- | --- |
| Another one | It noticed nothing. |
| The same, or one whose name has the same hash, as `Aa` and `BB` have | It was fenced once, and `unreachable` for about a second. Each of its 374 records arrived once. |

That fence stays. A restored cluster has a new id, so its original's writers look like any other cluster's. One of them may be frozen, and send the backlog of a sink that the copy has replaced,
as in [R17](R17-dropped-sink-overwrites-successor.md). Sparing them would risk old rows to save a second.
