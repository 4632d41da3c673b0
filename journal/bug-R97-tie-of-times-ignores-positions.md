# R97: a key that moved to another partition within a millisecond kept its older row

**Found by** a tester with a real Debezium.

**How it showed.** One transaction updated some rows, widened their primary key and updated them again. Some rows kept the first update, with no error.

**Cause.** Kafka Connect's key holds its schema, so the keys moved to other partitions. Both records had one timestamp, and the higher partition won.

**Fix.** `PartialUpdates` breaks such a tie by the two changes' positions, if they have an order.

A tester then showed that a whole row after a stored one never reached that rule. `UpsertRunner` now sends each such tie there.

**What is left.** An update that leaves out a large value may get that value from the older partition (`PartialUpdates.lend`), which we had no time for. A record without a position, such as a bare tombstone, still goes by its partition's number (`sources/tombstone-loses-a-tie-of-times.py`). A delete and a new insert in one millisecond give the same two records, so no order is right for both. To call the key unknown in every tie was not built. Rows that were stored earlier stay until their next change or a snapshot.

**Test.** `RepeatedChangesTest`, which was seen to fail first.
