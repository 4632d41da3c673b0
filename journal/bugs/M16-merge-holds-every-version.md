# M16: a merge held every version of a long value

**Found by** the work on [L7](L7-suspension-loses-totals.md).

**How it showed.** Four lists of a top N, of some 20 MB each, killed a node of 1 GiB in one of about ten tries.

**Cause.** A list is one value, and each checkpoint stores another version of it. A heap dump showed two checkpoints at work. Their merges held 86 MB, one block
for each segment. Their outputs held 51 MB, since the few bytes after a long value doubled the buffer.

**Fix.** In a block of over 2 MB, a merge's `RecordReader` keeps only what comes before the last record's versions, and reads those again if they are needed.
`Output` leaves a little room after a long value.

**Test.** `LongValuesTest`. The store's random histories also passed with every block treated as long. A real node then lived in all of 18 tries,
which proves little at the old rate. So its script stays among the expected failures of L7.

**Cost.** Merges and scans of the disk read a long value twice if they take it. A record still has all the versions that pins need.
