# Leaving out a machine that half works

## The problem

A dead node cost about two seconds. A leader with a quarter of its CPU kept the tables 10 s stale, and one narrow link 33 s and rising.
Four rules each saw one symptom: a commit that waited a second for a minority's disks, a disk that was busy 80% of the time, a worker
that echoed commits half a second late, and a leader half a second from its majority. The first judged one commit at a time, and
its patience rose with the very commits that it should have caught. None saw a lack of CPU time, or a link between two workers.

## Options

| Option | Verdict |
| --- | --- |
| Blame the last worker of each epoch, or one whose work takes twice the median | Not built. A hot key, or the shard of users' tables, looks the same, and moves along with the lead. |
| Sample at the leader who waits for whom | Not built. A worker's wait refers to the last commit that it has heard of, which on a slow link is an old one. |
| Stamp each message, and take the one-way delay | Not built. A worker that is out sends nothing, so nothing would show that it is still ill. |
| **Measure only what no work explains: late timers, late fsyncs and late pings of the awaited peers** | Built, in `SlowWorkers`, `HeldTime`, `Standstills` and `LinkProbes`. |

A ping travels behind the rows, [whose time is allowed for](uneven-workers.md#links-that-were-only-loaded), and the control loop answers it however busy the lanes are. None is sent while commits are on time.
The workers keep the sums, so a new leader names the old one at once. The measures go on while a worker is out, so it stays out for as long as it is ill.
`StallDetector` is left with epochs that never end.

## What failed, and wrong guesses

- **Pings between workers alone** missed a narrow connection to the leader, for 6 s. The leader now pings too.
- **Leaving a far node out for good** would leave three nodes with two copies, and `CatchingUpTest` failed. A steady round trip under 0.8 s now costs only the leads, after the first 4 s. With its replicas in sync from the start, the worst freshness was 2.4 s instead of 1.1.
- **A suspect's worst link against the lower median of all links** named two of four workers when every link was equally lossy (`LostMessagesTest`). The baseline is now the upper median of links that are pinged without suspicion, and the factor is three.
- **Counting each spell as 0.4 s at most** keeps a node that stops for 0.7 s in each second at 1.2 s or less, which is the limit on starved CPUs. A real leader was named only 5.6 s after it was deposed, probably for that reason. Now only the longest spell is cut.
- **The new timers changed the simulation's schedules,** and showed an old fault of the store. After one early try, a staged write of wide rows was never evicted, and failed after 20 s.

## Figures

Five real nodes of one CPU each, 2 million events a second (1 million for links), faults of 24 s, and one run each. Four such clusters shared
a machine of 32 cores, and the proxies of the links were 82 to 98% busy. All answers were right. These runs came before the change to the longest spell.
The figures before are from earlier runs, with faults of 25 to 60 s. A worker's figure comes first, and the leader's second.

| Fault | Freshness p99 before, s | After | Worst from 5 s on |
| --- | --- | --- | --- |
| Stutter | 1.1; 4.1 | 1.0; 2.9 | 1.0; **2.1** |
| Hard stutter | 2.5; 10.5 | 2.0; **8.7** | 1.2; **8.8** |
| A quarter of the CPU | 4.0; 9.6 | 2.6; **3.6** | 2.0; **3.6** |
| Flapping | 6.1; 3.3 | **6.6; 7.8** | **6.7; 8.0** |
| Slow fsyncs | 2.4; not run | 1.0; not run | 0.9 |
| One slow link | 0.7; not run | 0.9; 1.1 | 0.5; 0.8 |
| All links slow | 1.4; 4.6 | 1.0; **4.1** | 0.8; **4.2** |
| One lossy link | 2.1; not run | 0.5; 1.0 | 0.3; 0.4 |
| All links lossy | 1.0; 4.5 | 1.2; 2.9 | 0.9; 1.6 |
| One narrow link | 32; not run | **3.9**; 2.3 | **4.1**; 0.6 |
| All links narrow | not run | 2.4; 1.6 | 1.8; 0.4 |

A flapping node now costs one rollback instead of three, but the other four nodes were 90% busy and gained no ground for 15 s. The likely cause is
that stand-ins are fetched at full speed once ingest is 3 s behind. That was not tested.

In the simulation, where work takes no time, `GrayFailuresTest` holds every such fault to 3 s, and to 2 s from its fifth second on.

## Weights

A weight was cut by the ratio of how busy the lanes were, which shows a move only seconds later, and rose whenever its worker was below the median.
It now goes by the remembered weight at which the worker is as busy as the median. In a model of six workers in lockstep at 70% load, one at half speed
swung between 35 and 86, and ingest was behind for 28 to 31 s of 80. It now stays at 50 to 53, and ingest is behind for 5 s.

## Disks that stall in turn

On [the peak day](bytes-and-idle-lanes.md#at-the-full-load), each of three nodes was left out for the one disk that they shared. The rule compared disks only over the last 2.5 s. While one fsync hangs, the others have nothing to sync, so a single one of 1.1 s stood out.
Each return then brought transfers onto the same disk. This comes from reading and the simulation, since that day's logs are gone.

A disk must now also stand out against the others' worst of the last 15 to 30 s (`DiskStalls`), unless it has been overdue for the whole 2.5 s. The first to stall can still be named, and a new leader remembers nothing.
Exempting nodes that share a device was not built: a volume's limit or a file system can stall one of them alone.
