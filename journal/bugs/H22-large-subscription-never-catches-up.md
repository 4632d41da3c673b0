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

**Not enough.** On a busy machine the reproduction failed in two of three runs on 86ce8168 and 2d39999b, and in one of one on 21cc2202. The stream was over 25 s behind,
or ended with `57P03`. Other streams went on.

**A trace.** On three CPUs the reproduction failed four times of four, at two or three million rows. They were 99% busy in the two runs that we measured, but that is not the whole cause.
The scan threads took 24 s of CPU time in one run, and 63 of 70 samples of another had them in `ChangeReader.comparePages`. When a large write ends, the feed has the shards compare all rows of two epochs,
once for the insertions and once for the deletions, although it keeps its small result.

**Second fix.** We first had a feed with a kept result run its query beside a comparison that takes over a second, and take the first answer. That alone still failed at two million rows, twice.
Samples then showed the real cause: for each page of new rows, the scan of the earlier epoch passed over all later rows that it cannot see. That is quadratic, and the query got hardly a turn.
The scan now ends at the page's last key. A table without an order has no ranges, so there the page's keys are looked up. With both changes, one run had waits of 0.8 to 14 s up to eight million rows.
We did not run the second change alone.

Running the query at the end of every large write was not taken. It would scan a huge table for a write of 5 MB, whose keys the undo log has.

**Test.** `ChangesTest.aStepDoesNotPassOverAllRows…` and `SubscribeTest.aKeptResultIsReadAgain…`. Our first tests of feeds hung, since the fake cluster answered no scan, and the fixture waits until no epoch is held.

**What is left.** Catching up still reads the whole relation, so the wait grows with that and not with the write.
