# N4: one worker's clock deleted an archive's files

Found by a model that tested release 0.6.0's operations. A worker that was 60 days ahead deleted its partitions' files. One that was a week behind dated new files as old, and they expired once its clock was right.

**Cause.** Both the date of a file and the moment of expiry came from the worker's own clock.

**Fix.** Each order carries the time on which the cluster's clocks agree. A file is dated by the later of that and the worker's, and expires by the earlier. So either clock alone can only keep a file longer. The agreed time alone was not enough: a leader that hears only one other coordinator takes the slower of the two.

**Leads.** Files that borrow from the topic before a mirror were dated in the same way, and are mended with it. The folder store deleted other nodes' drafts by its own clock, which could only fail a write. It now goes by the folder's time. `RESUME` dated an acceptance of gaps by the leader's clock, so one that was ahead would later have excused gaps that nobody had accepted. It now takes the earlier of that and the agreed time.

**Tests.** `ArchiveClocksTest`, `FolderObjectStoreTest#draftsAreAbandonedByTheFoldersTimeAndNotByThisNodes`, `ResumptionsTest#aLeaderWhoseClockIsAheadDatesNoAcceptanceOfGapsInTheFuture`. `ArchitectureTest` lists the classes that may read their node's own clock.

**Left.** A cluster of one node has one clock. Files that 0.6.0 has dated too early stay so.
