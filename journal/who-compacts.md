# Each replica compacts for itself

**Problem.** All three replicas of a shard hold the same rows, and each writes the same segments from its own memory. With the write-ahead
log that was 7% of the main job's CPU. One replica could write the segments and send them to the others.

**Today.** Each replica still compacts for itself. We built the shared design, and it saved a quarter of that CPU time for 2.6 times the
bytes on the network.

## Both designs

The shared design is `SharedCompaction` in 69e33d6, removed in 5301f33. The leader sends each new segment from its file with
`sendfile`, over a loopback socket. The follower checks the frames' checksums, writes the file, and trims its log by it. A
restart from those files came back at the head with the same live bytes. The prototype handles only resident replicas without pins,
and has no TLS and no flow control. All of that flatters it.

`StoreBenchmark FOLDER 80`, with and without `-Dshared=true`, alternately, on two CPUs of a shared 32-core AMD EPYC virtual
machine, with the files in memory. It has a leader and one follower. Figures are for each changed row.

| | Each for itself | One for all |
| --- | --- | --- |
| CPU for log and compaction, mean of the two replicas, ns | 42.9, 43.2, 45.8 | 36.3, 35.5, 34.4 |
| Of the follower's CPU, taking segments, ns | | 16.5, 16.0, 15.8 |
| Worked out for three replicas, ns | 132 | 98 |
| Segment bytes sent to each follower, beside 15.3 of delta | none | 24.8, 24.7, 22.6 |
| Bytes written by each replica | the same | the same |

For three replicas I took 7 ns for each one's log, and 4 ns for each send.

## The choice

Sharing saves about 34 ns a row, or 0.05 of the main job's 1.9 CPU seconds per million events. It takes 2.6 times the network's
bytes, 170 MB/s more at full load, and TLS rules out `sendfile`. Each replica keeps compacting for itself. Beyond the bytes:

- When to write a segment depends on the node. Its log is shared by its replicas, and its memory decides what spills. A spilled
  replica would still need segments of its own, so both paths would have to stay.
- A follower could not trim its log while the leader is slow or away.
- Three replicas written from three memories do not share one machine's flipped bit.

I expected sharing to save two thirds. It saves a quarter, because a segment costs only 36 ns to make, and the kernel's 10 ns for the
write stay with each replica.

## Not built

- **A third replica with only a log and shared segments.** It would also save one apply, 60 ns a row, and a third of the memory. But
  with three nodes a third of the point reads would leave their process, and after a failure that replica would have to load first.
- **A log for each group of replicas.** On average half of the shared log is records that a checkpoint has made useless. Four logs
  would make rounds 1.6 times as long on the same disk, and cost four fsyncs an epoch.
