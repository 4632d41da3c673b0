# H13: a table on two fifths of the disk kept the log from being trimmed

**Found by** a tester of storage.

**How it showed.** The log grew until all sources stopped, for good.

**Cause.** A resident replica is written whole at each checkpoint, and the log could take the room for that first. A spilled one
needs far less, but was asked for the same room.

**Fix.** `DiskRoom` decides. A replica is resident only while the disk has room for it several times over, which is judged at each
checkpoint and restart. Otherwise it counts as spilled, though its rows stay in memory, and writes only its changes. A merge takes
only as many segments as fit, also for an eviction. The log gets at most a quarter of the room.

**Test.** `LargeReplicaTest`, also for files that had grown on a larger disk.

**Tried in vain.** The undo log's growth was tried as a cheap bound on the changed rows. Rows that change again and again make it
several times too high, so the log stayed stuck. The rows are now counted, and only when a whole replica does not fit.

**Cost.** On a tight disk, pinned reads go to the segments.
