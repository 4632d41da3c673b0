# Continuous backup

**Problem.** A backup was a full copy through one gateway, started by hand, with secrets in plain text. A lost site cost all writes since then.

**Today.** Workers upload what they would send to a replica that is behind, and the leader writes a manifest every 3 s.
[Performance](runs/performance-up-to-0.5.0.md#continuous-backup) has the figures. The other options below were ruled out by reading, not built.

## What is uploaded

| Option | Why not |
| --- | --- |
| Pages of a pinned epoch as the base | A pin costs as much disk as the rows that change under it, and a slow store would prolong it. |
| Deltas as they pass, buffered in memory | They include epochs that roll back, and each move of a shard or crash leaves a hole. |
| Copies of the log's files | They hold three replicas of everything, and rollbacks too. |
| **Exports of shards** | Chosen. An export has only committed deltas, and any replica can go on from any other's. Nothing is kept for it, so an outage fills no disk. |

An export turns into a whole shard once the log has moved on. A round that waited for that would lose more than 10 s, and the other shards' deltas
would leave the log meanwhile. So bases go beside the rounds, a few objects at a time, and a later round adopts them.

A restore replays in a scratch store, and then loads that store's pages as it does a single copy's. That writes the rows twice. In return the new cluster
gets no pins or generations of the old one, and both kinds of backup share one loader. The command `backup` keeps its own files, since it must work
without a store that the nodes can reach, and their reader has to stay in any case.

## Where the progress is kept

It is only in the manifests. Keeping it in the Raft log would have put a second truth beside the store's, to be reconciled after each write of unknown
outcome. Now every failure has one remedy: read the newest manifest again. Their names count down, so that takes one listing.

The cluster needed no new identity either. A manifest names a generation and its random id, which neither a restored copy nor a cluster on old disks has.
The price is that a cluster forgets its prefix after 256 generations without a manifest.

`keep` goes by the time that the backup has run. By the time of day, a clock that jumps a day ahead would delete all points.

## What the checks found

- Ten seeds of the simulation compared restored points with the shards' bytes at their epochs. The first run found that leaving the builds out raised the catalog's version.
- Reading the code found that a new leader, whose served epoch can trail, could name a point before a shard's base. A chain now records where its base ends.
- In the drill a node was killed, another paused, and the first restore killed. Three restored views, with 4.0 million rows, then equalled twins that were built from the first event.

## At full load

A tenth of the load had suggested 0.6 to 0.7 CPU seconds per million events. The full load took 0.17 to a folder and 0.30 to MinIO.
Those are single windows of 20 s. Shards come to need their bases at about the same time, so a window that has such a wave costs more, and the two may not be comparable.

A profile of the backup's threads, at 680,000 events a second to MinIO, had 1,456 samples:

| Work | Share | What was done |
| --- | --- | --- |
| LZ4 | 30% | Nothing. |
| The export | 30% | It read each delta twice, first to find the one before, and grew its buffers by doubling. It now keeps a chunk of the records that it has passed, and reserves room once. |
| The S3 client | 30% | Nothing. A third of that is the SHA-256 with which requests are signed. |

The export's change can save at most that 30%. Its gain has not been measured.
