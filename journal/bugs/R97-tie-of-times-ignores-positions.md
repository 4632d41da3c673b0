# R97: a key that moved to another partition within a millisecond kept its older row

**Found by** a tester with a real Debezium.

**How it showed.** One transaction updated some rows, widened their primary key and updated them again. Some rows kept the first update, with no error.

**Cause.** Kafka Connect's key holds its schema, so the keys moved to other partitions. Both records had one timestamp, and the higher partition won.

**Fix.** `PartialUpdates` breaks such a tie by the two changes' positions, if they have an order.

A tester then showed that a whole row after a stored one never reached that rule. `UpsertRunner` now sends each such tie there.

Four places had each ordered two partitions' records in their own way. `KeyClaim` now does it for all, with no change to what is stored. That mended three more forms:

- An update that left out a large value got it from the older partition. Positions now decide within an epoch. A stored value has no position, so a tie that it would lose leaves the column unknown, unless the values are equal.
- Debezium's tombstone went by its partition's number, even after its delete had lost. It now has that delete's position, if one epoch brings both or the delete has won.
- Any other tombstone that loses a tie with a change leaves the key unknown until a record with a later time. That is needless if the key was deleted, moved up and inserted again.

**A regression.** A tester of the connectors showed that the first fix brought back keys that were deleted in a higher partition. A stored bare tombstone had the position of the last change that was read, so the other partition's next change beat it.
Such a tombstone now has no position. We first called the key unknown in that tie too, which failed all 2,000 keys that the partitions' numbers had ordered rightly.

**What is left.** Records that no positions order still go by their partitions' numbers (`sources/tombstone-loses-a-tie-of-times.py`). A delete and a new insert in one millisecond give the same two records, so no order is right for both.
To call the key unknown in every tie would end the manual's rule for plain upserts. A producer that gives all records one time could then never mend a key that has moved. Rows that were stored earlier stay until their next change or a snapshot.

**Test.** `RepeatedChangesTest` and `TiedTimesTest`, which tries every order of reading. Both were seen to fail first.

**A key without a row.** A tester of `KeyClaim` found that a bare tombstone in a new partition kept the position of an earlier delete, so a tied insert in the old one revived the key. 0.4.0 was right there.
Such a tombstone now counts as a change, and has no position. `TiedTimesTest.aTombstoneInAnotherPartition…` was seen to fail first. This mending had no further tester.
