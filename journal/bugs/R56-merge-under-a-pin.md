# R56: a merge under a pin was begun and given up in every epoch

**Found by** the review of 0.4.0, in the pages on [H27](H27-truncate-fills-the-disk.md) and [H17](H17-replica-never-in-sync.md).

**How it showed.** Nobody had run it. We filled a simulated disk of 6 MB to eleven mixes of size and row shape, pinned, changed the rows, and counted the merges that were given up in the next 2,400 epochs. One mix had 2,439, two had two or three, and the others none.

**Cause.** Rows on disk counted as pinned only if the pin was older than the newest segment. With a newer pin, rows that had been deleted since counted as nothing. The merge was estimated at 12 bytes and needed megabytes, so no margin on the estimate could help.

**Fix.** `UsageCounter` counts what each table has lost since that segment. The bytes of segments that are given up now count as written.

**Test.** `LargeReplicaTest.rowsThatWereDeletedUnderAPinStartNoMergeThatCannotFit`, which was seen to fail first. Of 22 mixes, one still gives up two merges, after which the margin holds.

**Cost.** Rows that were deleted shortly before a pin count as pinned too, so their space may come back only after it.

**What is left.** A replica whose link is slower than its shard's changes never gets in sync, as `faults/replica-behind-a-narrow-link-never-catches-up.py` shows.
A replica that is in sync must get every delta before its commit, so no way of copying can help. Only slower ingest could, for as long as the link is narrow.
That would make all tables stale for one bad link, while two copies keep every commit safe. So it was not built.
We tried its effect by slowing the script's source from 300,000 events a second to 3,000. All replicas were then in sync within 40 s. No rate in between was run.
