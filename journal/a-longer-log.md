# A longer log, and what else was tried on the main job

**Problem.** The main job was to take 0.8 of release 0.5.0's CPU time, and to meet its limits on five cores. [Its profile](runs/where-the-time-goes.md) is flat, so that takes several changes of a few percent each.

**Today** it took 0.95 in one series and 1.01 in another, and five cores are too few. **Both aims are missed.** Most of the gain comes from checkpoints that are a third as frequent, which costs disk. The lanes and the gateways are three quarters of the job, and take as much as before.

## At the full load

    bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 \
      --warmup 40 --seconds 20 --samples 0 --kafka-dir /dev/shm

Release 0.5.0 and ed6e105a8 ran in turn under the latter's benchmark, on a virtual machine with 32 AMD EPYC CPUs that ran nothing else. The new commit has other changes too, such as a generated codec for messages. All answers were right, and all shards had three copies throughout. These are all the runs, in their order.

| | 0.5.0 | New | 0.5.0 | New | 0.5.0 | New | New, five cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.14 | 1.99 | 2.22 | 2.06 | 2.06 | 2.05 | 1.36 |
| Million events a second | 3.15 | 2.5 | 2.5 | 2.5 | 2.5 | 2.5 | 3.64 |
| Fresh after, s | **57** | 8 | 13 | 10 | 6 | 7 | **58** |
| Freshness p99, ms | **6,211** | 229 | 299 | 214 | 261 | 205 | **7,087** |
| Queries' p99, ms | **80** | 7.0 | 6.2 | 6.0 | 6.0 | 7.3 | **37** |
| Queries' p99.9, ms | 172 | 19.0 | 9.5 | 11.1 | 11.9 | 12.0 | 61 |
| Written, MB/s | 274 | 184 | 250 | 184 | 250 | 184 | 230 |
| Most disk, GiB | 5.7 | 10.7 | 5.9 | 10.3 | 5.9 | 10.8 | 8.2 |
| Cores: lanes | 2.85 | 2.32 | 2.47 | 2.41 | 2.32 | 2.41 | 2.33 |
| Gateways' loops | 1.69 | 1.34 | 1.43 | 1.39 | 1.32 | 1.37 | 1.23 |
| Checkpoints | 0.43 | 0.11 | 0.30 | 0.11 | 0.27 | 0.11 | 0.17 |
| Fetching | 0.21 | 0.17 | 0.21 | 0.18 | 0.20 | 0.17 | 0.16 |
| Scans | 0.30 | 0.17 | 0.19 | 0.17 | 0.17 | 0.17 | 0.16 |
| Workers' control loops | 0.11 | 0.11 | 0.14 | 0.11 | 0.13 | 0.11 | 0.15 |

The first run waited 384 s in all for its host's CPUs, and was still in a backlog, so it compares with nothing. The others waited for at most 3.3 s. The new runs' mean is 0.95 of that of 0.5.0's other two, which differ by 7% themselves. It is 2.2 times [the limit](runs/where-the-time-goes.md#beside-the-limit) of 0.92.

The light load and the dashboards were not run on that machine.

## A second series

The same command ran 8b28f299a in turn with 0.5.0. All answers were right, all shards had three copies, and no query was refused or missed.

| | 0.5.0 | New | 0.5.0 | New | 0.5.0 | New |
| --- | --- | --- | --- | --- | --- | --- |
| CPU seconds per million events | 2.53 | 2.37 | 2.14 | 2.04 | 2.12 | 2.17 |
| Freshness p99, ms | 283 | 280 | 254 | 197 | 261 | 237 |
| Queries' p99, ms | 9.4 | **11.8** | 6.2 | 5.8 | 8.8 | 6.6 |
| Fresh after, s | 22 | 9 | 6 | 6 | 7 | 8 |
| The machine waited for its host, s | 3.7 | 0.6 | 0.3 | 0.3 | 0.4 | 0.7 |

The ratio of the medians is 1.01, and that of the means 0.97. So the whole job shows no gain beyond the noise. It wrote 183 MB a second against 250, and took 13.0 GiB of memory against 14.4. Its disks held 10.7 GiB against 5.9, and grew by 2 GiB in the 20 s that were measured.

## Each change by itself

A throwaway driver ran the five views over a leader's and a follower's real store, with old and new builds taking turns epoch by epoch on one thread. Gateways and fetching were timed on two single nodes, one of each build, at once on the same CPUs. That machine was an Intel server at a load of 40 to 120, so only ratios count.

| Change | Gain | Cost |
| --- | --- | --- |
| The log holds 20 s for each lane, up to 60 s. Its cap is 1 GiB for each, from 2 to 4. | Checkpoints take 0.11 cores instead of 0.28. In the driver a replica's files take 68 ns an event instead of 104. | 1.8 times the disk. A store with an eighth of the load opened in 1.06 s instead of 0.63. A worker with one lane is as before. |
| The log that a start finds counts as recent. | A restarted node does not write all its replicas while it is cold. Not timed. | |
| After a little of a broker's answer, the rest gathers for 1 ms. A broker sends each partition's part by itself. | The fetching thread woke 223 times a second instead of 1,157, and took 0.83 of its time. | Up to 1 ms for an event |
| A lane ships rows in blocks from 128 rows a flush on. It took two for each shard. | Measured with 64, which the same routes pass: at 100,000 events a second, the leader takes 0.92 and shipping 0.88. The full load did so already. | Groups at low rates are packed, and so [about a quarter larger](packed-groups.md). Followers take 1% more. |
| Joint look-ups read their rows under the lock that they had taken to fetch them. | Their reads of the store are 2.6% of the gateway's loop instead of 3.4. | |
| The control loop walks its replicas in a list, and stops early. | Not timed apart from the new codec | |

## Epochs are the lever that is left

| Epoch, ms, in the driver at a quarter of the load and shards | 80 | 160 | 320 |
| --- | --- | --- | --- |
| Leader, ns an event | 444 | 373 | 330 |
| A follower | 159 | 132 | 117 |
| The whole write path, as a ratio | 1 | 0.87 | 0.79 |

The run on five cores agrees. In its backlog, with long epochs, the lanes took 640 ns an event against 950. But five cores would be full at 80 ms, and an epoch grows only to three quarters of a commit's time. So a cluster that is short of CPU gets long epochs only once it has fallen behind. Busy lanes [have since got longer epochs](epoch-length.md#longer-for-busy-lanes).

## What failed

| Idea | Result |
| --- | --- |
| Loading each key's slot and row inside the loops that hash and seek, so that computing hides the misses | A follower took 1.7 times as long, and the leader 1.4. Longer loops keep fewer misses in flight. It was a few lines, and is not in the history. |
| Fetching the slots and rows of all a small delta's runs together (d5eddb7f3) | A follower took 12% longer at a light load. |
| Fetching an ordered table's bounds eight at a time, and its leaf whole (af9b397a5) | 9.1% of the gateway's loop against 8.7. |
| Listing the few second lines of the index before fetching them | No change |
| 256 keys to a pass instead of 128 | 2 to 3% of the leader and a follower, while readers would wait twice as long. Not kept. |
| Time slices of 1 and 3 ms for lanes, instead of 0.3 | Lanes lost their CPU about as often for each CPU second. The run was starved, and its times say nothing. |

I expected a small batch to wait for one miss after another, which more overlap would cure. But a miss at a light load took about 70 ns although its neighbours overlapped it, against about 20 at the full load. The likely cause is that each lies in a page of its own, so that the virtual machine's page walks set the pace. We could not read the processor's counters to prove that.

## Not built

All gains are estimates from profiles, as shares of the whole job.

| Design | Gain | Why not |
| --- | --- | --- |
| Deltas that name cells | 5% | Cells differ between replicas after any restart or transfer, and a wrong one may look like a row. |
| Rows inside the hash index | 5% | Memory grows by about half, and growing a table copies its rows. |
| Scans in memory order | 0.7% | Walking the index and its misses are only 18% of a scan, and rows move between its pages. |
| One loop from an integer key to its block | 1% | |
| Recognising a request's unchanging bytes | 0.7% | All parsing is 9% of the gateway's loop, and most of that is needed. |
| Compiling less after the first minute | 2% | It is some 13 small methods a second from everywhere, and a sixth of them are compiled again. |
