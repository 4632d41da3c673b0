# K36: a move to another upsert source brought deleted rows back

**Found by** a tester of the clients and connectors.

**How it showed.** A compacted topic gained a partition, and a key that now belonged there was deleted. Kafka later forgot the delete, and kept the
key's old record in the first partition. A replacement moved a view to a new source of the topic, and the deleted item was in stock again.

**Cause.** Any two upsert sources that began at a topic's start were taken to have the same keys.

**Fix.** If the topic has several partitions and the new source has met compaction, the shards go through the old source's tombstones in one
epoch, while that source rests (`KeyComparison`, `LackingKeys`). The replacement fails with `55000` if the new source has a row that one of
them would have removed.

**Test.** `LackingKeysTest` and `KafkaLogTest.aViewDoesNotMoveToASourceThatHasMissedADeleteInAnotherPartition`.

**Not chosen.** Comparing the numbers of rows would read both tables whole, and refuse a source that rightly accepts more records.

**Cost.** The search holds up one epoch. A move with 3 million deleted keys took 2.4 s in all, on three nodes that shared three cores. Such a move is refused
if there are over about 4 million deleted keys, or if there are any and the key's type changes, other than among integers or among strings.
A new view of the new source still has the old row, since Kafka's log says nothing else.

**What is left.** A tester of this fix found two ways round it, and no attempt was made on either. Both are a known issue with an expected failure, and their causes come from reading.
`LackingKeys` compares the keys' kinds by position and not their names, so a key of `(item, shop)` passes for one of `(shop, item)`. And 0.2.0 did not
record whether a source had met compaction, which is taken for a no. Comparing names, and comparing whenever the topic compacts, would be the things to try.

**Since then,** [one rule for moves](../moves-between-sources.md) has replaced the comparison of keys.
