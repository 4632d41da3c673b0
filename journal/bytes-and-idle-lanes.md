# Bytes written, and lag with idle lanes

**Problem.** At the full load the fraud rules [fell 2 to 3 s behind](indexes-before-moves.md#at-the-full-load) from second 80, while CPU use fell and 572 MB a second were written. The guess was the disk. It was also open whether the steering adds to such a lag.

**Decisions.** Rows that expire as fast as they are logged no longer make a replica count as bloated. And the pacing by cuts ends once the readers have caught up, even if the epochs are slow.

## The bytes, by cause

The real dataflow and store ran on one thread, with an eighth of the rate, keys, shards, memory and log, so that each shard had its full load. They had four of the main job's views, without `top_sellers`, and the four rules.
The figures are one follower's MB in 20 s of events, as the mean from second 80 to 220. Times 1.2, they are the MB a second of three nodes at the full size.

| Table | Log | Segments before |
| --- | --- | --- |
| The main job's views | 112 | 75 |
| Chunks of `buyer_bursts` | 17 | 40 |
| Chunks of `country_hops`, with its base | 42 | 79 |
| Chunks of `seller_dollars` | 32 | 10 |
| Its sums | 14 | 0 |
| Sketches of `closed_minutes` | 41 | 0 |

The sketches have the same 40 groups at any size, so their share is overstated here.

| Cause | Before | Now |
| --- | --- | --- |
| Log | 263 | 263 |
| Checkpoints in their turn | 146 | 144 |
| Rewrites for bloat | 67, and up to 125 | 0 |
| All | 476, and up to 536 | **408**, and up to 428 |
| The roofline: the log, and one round of checkpoints without any chunk | 319 | 319 |

Both had a log of up to 4 GiB at the full size. The run that fell behind still had 2 GiB, which doubles the checkpoints. So its peaks were about 800 MB a second.
On a virtual disk like that one, three writers with an fsync every 80 ms reached 900 MB a second.

| Option | Outcome |
| --- | --- |
| **Spare what one round logs** | A replica's segments may hold as many more dead bytes as its share of what the last minute has logged. Its turn removes them anyway, and the allowance goes with the load. It saves 14%, and all of the bursts. |
| Pace the rewrites | Not built. It would keep their bytes. |
| Keep chunks out of the segments | Not built. They are 61% of the segments, but most live for longer than the log's 40 s, so they must be written once more. Writing each at most once would save about a tenth of all bytes. It needs segments by table, in the manifest, exports and backups too. |
| Keep the log's fsyncs from queuing behind segments | No gain. A model had three writers with 100 MB a second of log each, and 85 of segments. The log's write and fsync had a p99 of 42 ms alone, 73 and 85 with segments synced nine at a time as today, 77 with each synced at once, and 100 and 103 with `sync_file_range` after every 2 MB. |

So the store is now 1.3 times above that roofline, and the log is two thirds of its bytes. A chunk takes 9 to 17 bytes for an order.

## Pacing that did not end

A source's epochs [end on cuts](pacing-by-cuts.md) once its last commit lacks events that are a second old. But a paced epoch gets its ends when it is planned, three epochs before its commit, from a cut that is up to 200 ms old.
With epochs of about 200 ms or more, that alone is a second. So any hiccup began a pacing that lasted for good. Longer epochs cost less CPU time for each event, so this too shows as more lag with fewer busy cores.

A source now gets 1.9 s instead, just within the tolerance of the gate, while the last epoch to commit had all but 500 ms of what there was when it was planned. In a real backlog it has not, and the second holds as before.

Three simulated workers read two sources that a view ties, through three exchanges. The figures are the worst lag in s before a stall of 3 s, and from 35 to 50 s after it.

| Each hop, and the lanes' load | Before: calm, after | Now: calm, after |
| --- | --- | --- |
| 30 ms, 80% | 0.8, **1.7** | 0.8, 0.7 |
| 60 ms, 70% | 0.9, **1.8** | 0.9, 1.0 |
| 90 ms, 60% | **3.4**, **2.1** | 1.0, 1.0 |
| 170 ms, 40% | **3.1**, 1.9 | 1.4, 1.4 |
| 250 ms, 20% | **2.9**, 2.5 | 2.1, 1.9 |
| 330 ms, 20% | 4.0, 3.2 | 3.9, 3.2 |

Bounds of 750 and 1,000 ms in place of the 500 were no better. At 80% the pacing can come and go for up to 20 s before it ends, with a lag of up to 2.2 s.

## At the full load

One run of each had both changes, on 32 AMD EPYC CPUs that ran nothing else. The old code was not run beside them. **Both missed.**

- **`bench fraud` on 12 cores** had right answers and three copies, and wrote 445 MB a second. But its cold start took 0.4 to 1.2 million events a second for 40 s, with all cores busy, and left a lag of 32 s.
  It then took 3.0 million a second and was never fresh. The earlier run had no such start, and why this one did is not known. So it does not show whether the lag from second 80 is gone.
- **The peak day of 400 s on 16 cores** trailed by up to 14 s before its first fault, and by 82 s at second 250. The killed node had not caught up by then. The rolling restart failed, and the run was ended before its checks were over.

**When cores idle, the epochs wait for the disk.** In the day's samples with the disk at least 90% busy, the last fsync ended 0.5 to 1.1 s after the last delta was applied, and mostly 7 to 12 cores were busy. With the disk under 40% that took 2 to 70 ms, and 15 cores were busy.
The busy disk took only 360 to 560 MB a second, and at other times up to 880, so the host probably limits it. The budget of events did not shrink for those waits. Three nodes and the backup share this disk, and each node was left out for it at least once, with rollbacks.
The model above, which found no gain in smoothing, never had such a disk.

## What is left

- **Each entry into pacing has two or three empty epochs,** since the free ones before them have read past the latest cut. That adds about half a second.
- **A stride is whole cuts.** Where one fits and two do not, up to half of the share goes unused. With the short epochs that bystanders get, a simulated cluster took one cut of 200 ms every 224 ms, and fell behind with its lanes half idle.
- **Waits do not shrink the budget of events,** which goes by the lanes' own time. A worker's room in bytes does shrink when its stages overrun the deadline by half, and that time includes its waits for the others. It was not seen to bind.
- **`cluster up` gives each of three nodes a third of the cores as lanes.** After a kill on 16 cores only 12 lanes are left, so some cores must idle however far behind they are.

## The fraud rules again

`bench fraud` ran three times at the full load on 12 cores of one new machine, with [the epoch's length set by a patch](epoch-length.md#longer-for-busy-lanes). The answers were not checked. Lags are sampled every 5 s.

| In their order | 80 ms, 120 s | 250 ms, 120 s | 80 ms, 30 s |
| --- | --- | --- | --- |
| The lag is under 2 s from second | **Never** | 20 | 20 |
| Million events a second, from second 10 to 20 | 0.9 | 3.8 | 3.8 |
| The worst lag from second 30, s | **30** | 0.6 | 0.3 |
| Cores busy from second 80 | 8.9 to 11.3, in a backlog | 7.8 to 8.2 | |
| Queries' p99 from second 60, median in each 10 s, ms | **13 to 156** | **10.0 to 15.2** | |

**The lag from second 80 is the disk's.** In the first run's three windows with the disk 90% busy, a commit took 540 to 790 ms instead of 320, while the stages took as long as ever, and the rate fell from 3.5 to between 2.0 and 2.6 million.
The disk then took 350 to 390 MB a second, and in other windows 500 while a quarter busy. The second run met such windows too, at 78 and 91%, and stayed fresh. Its queries still just missed their limit.

**The slow start belongs to a machine's first run.** The first and the third run had the same code and length. In the first, the producer fell 1.4 s behind, the cache of classes was being made, and the log's thread took 0.8 cores for 290 MB a second, and 0.5 for 500 later.
That fits memory which the virtual machine touches for the first time, but is not proven. The first run was the slowest to start in [both series](a-longer-log.md) of the main job too.
Three earlier pairs on a disturbed host were fresh after 18 s, 27 s and never, against 13 s, 25 s and not within 50 s at c356c4b11. So no regression is shown. The warm-up has no window functions, as-of join or sketches, and adding them was not tried.
