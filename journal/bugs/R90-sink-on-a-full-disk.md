# R90: a sink that caught up on a full disk ended all commits

**Found by** a tester of the sinks.

**How it showed.** A paused sink held 48 MB of large writes, and a table filled the disk. After `RESUME`, the worker failed every few seconds, and `DROP TABLE` got `40003`.

**Cause.** The outbox deleted up to 131,072 sent entries in an epoch, and the keys of a span's entries are whole rows. The log had no room for that, and each recovery did the same again.

**Fix.** These deletions can wait, so a worker's epoch may spend a thirty-second of the fullest disk's free space on them (`EpochScheduler.mayTidy`).

**Test.** `SinkOnFullDiskTest` was written first, and saw 19 rollbacks in a minute.

**Cost.** On a disk with no free byte, sending a backlog frees no space until something else has made room.

**Not tried.** Other work that deletes long keys by itself, such as freeing state behind a watermark, does not go by the disk either.

The tester's script passes with the fix. One run before that lost its connection, which was not traced.
