# Two leads in storage that did not show

**Found by** the review of 14958fd2 and its testers, as suspicions.

**How it showed.** Neither did, on three real nodes of 512 MiB with the other fixes of this release.

- A hung disk was said to throttle or stall all nodes. Each node's fsync in turn, the leading coordinator's too, hung for 30 s
  under a view that grew by 10 MB a second. From 15 s on, all writes were confirmed and the views trailed by 0.2 s. A disk that took 2 s for each fsync did no harm either.
- Nodes were said to die under 15 pins and large rewrites. A table of 40 MB was rewritten 15 times, with a pin before each, and no
  node died.

**Fix.** Reading found one candidate for the second: `StoredReplica.relogTail` held all deltas since the horizon on the heap,
which at a pin can be more than the heap. It now takes them one at a time. No test shows that it was the cause.
