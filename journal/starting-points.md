# Starting points: what we take from barrier snapshots and epoch-versioned storage

**Problem.** Tables must change exactly once per event, be readable at one epoch across all shards, and stay within two seconds of the
input, at 2.5 million events a second on a few cores. Two families of systems each solve half of that. Flink takes consistent snapshots but
serves nothing. RisingWave serves its snapshots, but needs an object store and a metadata database, and documents about 20 seconds of
downtime for a lost node.

**Today.** Barriers cut the stream into epochs, as in Flink, and queries read the committed epochs, as in RisingWave. Unlike either,
Tidemark keeps its state in three warm replicas on the workers' own disks, so a recovery only drops the uncommitted epochs.

## Sources

These pages were read at the start of the project:

- Flink, `docs/content/docs/concepts/stateful-stream-processing.md`: barriers, alignment, unaligned
  checkpoints, recovery.
- RisingWave, `docs/dev/src/design/checkpoint.md` and `state-store-overview.md`.

A survey of these systems was read first, and the three pages only once the contracts between
the modules stood. They changed nothing in them. The papers behind them were not opened.

## What we take

| Idea | From | Here |
| --- | --- | --- |
| Barriers travel behind the data, and a fan-in waits for all of them | Flink, RisingWave | One barrier per pair of nodes and stage. It carries the count of messages before it, so a lost message stalls an epoch instead of shortening it. |
| Source offsets are part of the snapshot | Flink | They are in the epoch's one commit record. |
| The snapshot is also what queries read | RisingWave | A query names an epoch, and a replica answers at that epoch or not at all. |
| One change per key and epoch | Hummock's write batches | A stage runs once per shard on all of the epoch's rows, so there is one read and one write per key. |
| Several snapshots in flight | Flink | Up to three closed epochs, while sources fill a fourth. |
| Pins are taken at the SQL front end | RisingWave | A gateway has one lease for all its sessions. |

## What we reject

| Idea | Why not |
| --- | --- |
| Unaligned checkpoints | The tables would lack events that the offsets include, so such a snapshot cannot be queried. |
| Operators that work as rows arrive, and stop an input to align | We buffer an epoch's rows by shard instead. A shard's rows then fit the cache, nothing is ever blocked, and the store needs no changes in place. It costs freshness: the stateful work starts only at the barrier. |
| Recovery by deploying again and loading a snapshot | Its time grows with the state. Replicas here are warm, and a recovery only drops uncommitted epochs. |
| A shared object store and versions that list files | The commit would carry file names, and every read could miss to the network. Each replica keeps its own files, and the commit record names none. |
| A general LSM tree under the operators | See [the shard store](shard-store.md). |
| Pinning files | A ten-minute pin would keep ten minutes of all writes. A pin holds one epoch's row versions. |
| Backpressure through bounded channels between operators | A full channel also holds the barrier behind it. We bound each epoch's input and the number of epochs in flight, so the backlog waits in Kafka. |
| Reads that may go backward between connections | Connection pools would show stock that was already sold. See [keeping epochs rising](rising-epochs.md). |
