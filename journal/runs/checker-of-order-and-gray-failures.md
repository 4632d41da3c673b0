# What the fault checker covers of order and gray failures, and what it found

Window functions, as-of joins, indexes and rankings got new storage, sources got archives, and a new rule leaves slow machines out.
The checker's load had no window function and no ordered scan, and its faults were all-or-nothing. So it could have seen none of this break.

## What was added

| Part | What it covers |
| --- | --- |
| `--ordered` | Ten views over two sources with watermarks: frames of time and of rows, running totals, `lag`, `lead`, rows that close, late events counted and skipped, and as-of joins on a text key and on four numbers. They are also built again during the faults. Three indexes, read in both directions and under pins, with short and long rows. Three leaderboards whose rows fall and go. |
| `--archive` | Kafka loses whatever the archives say they have, so backfills, replacements and a restored copy need them. |
| Ten kinds of fault | Stutters, a quarter of the CPU, slow and hanging fsyncs, narrow and lossy links, and a lost disk while another node stutters. |
| `bench gray` | The same code for faults, under the main job, with limits. |
| Copies | Every benchmark fails if a shard lacked a copy with no fault. |

The model keeps each key's events in a sorted list, and works each row out from its neighbours. It agreed with the old storage before it met the new.

## Choices

- **Slow disks come from a Java agent,** which calls a hook before each `FileChannel.force`. A preloaded library would need C and a compiler, and a switch in the product could not time old releases.
  The same agent adds `--advertise`, so that `cluster up` needs no option for relays. A disk fault is refused if the agent has seen no fsync.
- **A link's latency is a delay line.** The older `slow-network` holds each read in turn, which also caps the bandwidth. It stays as it was.
- **An answer names its own offsets and watermark,** so that every read with an epoch is compared, not only those whose epoch another client saw.

The first load missed three new paths. One frame without a bound kept a whole view in the old form. No sum changed its scale. And 125 upserts a second never changed enough rows of a shard
in one epoch to make a sorted run. The views were split, and a few keys now have 400 rows each in the indexed view.

## What it found

No answer was wrong in 12 runs with 43 faults, before and after the logged windows and the sorted runs. Four of those runs had archives.

- **A read was refused with no fault.** In one of three runs on 16 CPUs, at e35d720d1, the view that sums prices of two scales gave `57P03` once, for "a burst". It takes 750 events a second.
  The likely cause is a shard's change between the two forms of a window's state; that was not proven.
- **The checker had a false alarm.** A restored copy shows the restored epoch itself until its first commit, which the check took for a number that is used again.
  Such an answer must now lie between the original's offsets around that epoch, and the copy's last answer must still have a higher epoch.
- **Cold nodes on four busy CPUs were left out** in the first benchmark that watched its copies: 32 of 48 were in sync in 8 of 39 looks.
- With `--ordered`, four CPUs do not meet the limits of time: the tables trail by 8 s at first. Compilers then take about 45% of the CPU time. On 16 CPUs, six of six runs met them.

One run of `bench gray` at e35d720d1, with 1.5 million events a second, five nodes on 12 cores and failures of 12 s, had all answers right:

| Failure | Freshness p99, s | Worst from the fifth second, s | Other gateways' p99, ms |
| --- | --- | --- | --- |
| `none`, through the relays | 0.24 | 0.26 | 6.9 |
| `narrow-link` | **5.14** | **5.24** | 8.0 |
| `stutter@leader` | 1.05 | 0.86 | **88** |

## Not covered

Windows and indexes beyond memory, `NaN` in a frame, a leaderboard whose leading rows all fall in one epoch, archives in S3, and a faulty archive.
The checker does not assert that a node was left out: it only judges what clients see.
