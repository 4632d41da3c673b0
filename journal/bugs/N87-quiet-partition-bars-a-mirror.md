# N87 and N133: an exact mirror was refused for good

**Found by** a tester of release 0.6.0's mirrors (N87), and a tester of the operator's tools (N133).

**How it showed.** Retention had emptied one quiet partition, or compaction had removed one of the last records counted. `RESUME WITH (mirror = 'same_offsets')` gave `55000`, and the totals could not go on.

**Cause.** One checksum covered a partition's last few records, so the loss of any of them looked like a difference. There was no outcome between "the same" and "refused".

**Fix.** Each commit also has the last record's own checksum, and the number of records in the print. `MirroredTail` gives one of three verdicts:

- It passes if the print matches, or if the last record matches and retention or compaction explains those that are missing. So does an empty partition that ends just at the source's offset.
- It differs if no removal explains what is there. Nothing overrides that.
- Otherwise it is unproven. The error then advises adding `history = 'available'`, with which the user vouches for the mirror.

**Test.** `MirroredTailTest`, which also judges each case by what 0.6.0 stored. `LostRegionTest` runs the advised statement.

**Cost.** Eight more bytes for each partition in each commit.

**What was rejected.** Letting a matching partition vouch for an expired one: a mirroring tool's restart can shift one partition alone.
