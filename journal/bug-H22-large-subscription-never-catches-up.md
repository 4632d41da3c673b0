# H22: a subscription on a large table never caught up or resumed

**Found by** a tester of pins and subscriptions.

**How it showed.** It ended with `57P03`, and other clients' streams and scans starved meanwhile.

**Cause.** A page of changes looked up every key of the shard twice until it had found enough rows, and the router asked for it
again each second. A spilled replica let its horizon pass the stream's epoch at once, so each step had to compare everything. A
step of over 20 s ended the stream.

**Fix.** `ShardReader.stride` bounds a page by the rows that it looks at, and `ChangeReader` merges two scans. A replica that can
make no archive still waits at a held epoch while its undo log is small. A stream goes on while its reads are answered, and its
reads stop when it ends.

**Test.** `ChangesTest`.

**Tried in vain.** With only that, the stream still stalled at five million rows. A cold scan read memory until it found a row
that its epoch sees, so for an old epoch each page walked through all of memory. An empty page now yields its last key. That
changes only time, and was checked on real processes.

**Cost.** Such a replica keeps an undo log of up to an eighth of its rows' memory while an epoch is held.

**What is left.** On a busy machine the reproduction failed in two of three runs on 86ce8168 and 2d39999b, and in one of one on 21cc2202. The stream was over 25 s behind,
or ended with `57P03`. Other streams went on. It is a known issue.

**A trace.** On three CPUs the reproduction failed four times of four, at two or three million rows. They were 99% busy in the two runs that we measured, but that is not the whole cause.
The scan threads took 24 s of CPU time in one run, and 63 of 70 samples of another had them in `ChangeReader.comparePages`. When a large write ends, the feed has the shards compare all rows of two epochs,
once for the insertions and once for the deletions, although it keeps its small result.

**Tried.** A build that runs the query again at that point passed its one run, with waits of 0.9 to 10.2 s up to eight million rows. It is not in the product, since its test is unfinished.
