# Eviction

**Problem.** The first store held every row in memory, at about 70 bytes for 26 of data, and a pin added as much again. Passing the memory
budget only logged a warning. State must be able to reach ten times the budget, at no cost while it fits.

**Today.** A replica that fits stays wholly in memory. One that does not *spills*: it keeps its most recently changed rows in memory, and
finds the others in a stack of sorted segments with Bloom filters, as an LSM tree does. Leaders send cold rows as whole values, so that the
other replicas need not read their disks.

All figures are from a shared 32-core AMD EPYC virtual machine with a load of 100 to 260. Variants ran at the same time and are
compared by CPU time and bytes. Each ran once, and I would not trust a difference under 10%.

## A layer over a stack of segments

A replica that fits works as before. One that spills keeps its changes in memory and finds the rest in sorted segments, which hold
each key's versions for the horizon and the pins. A row's version already says when it last changed, so it doubles as the dirty
bit and as the clock for eviction, and the write path got no new work for each row.

| `StoreBenchmark`, CPU ns for each row | Get | Put | Follower | Log and compaction | Scan |
| --- | --- | --- | --- | --- | --- |
| Before (b7b6996) | 61 | 84 | 111 | 62 | 33 |
| After | 58 | 77 | 103 | 65 | 29 |

Restarts took 10.5 s against 8.3, 9.2 against 10.5, and with a fifth of the rows 3.1 against 2.2. They are probably slower: rows
now load through the same merge as a scan, and the last log file is copied.

Indexes and filters are not stored. Opening a segment reads it all, which also checks it, and lets the filter's size follow the
budget of the node that opens it. For 200 million rows in cached files that took 3.4 s. From a cold disk it takes as long as
reading the state.

## What to evict, and what to send

Both switches are system properties in commit ecbd3e5, removed in 70443c6. The load is `LargeStateBenchmark` with 30 million rows
(763 MB) in 500 MB. CPU covers a leader, a follower and the driver. Bytes are written by each replica.

| CPU µs and bytes for each row | Inserts | Zipf updates | Uniform updates |
| --- | --- | --- | --- |
| Evict all of a shard's clean rows | 1.7, 68 | 3.0, 83 | 4.0, 81 |
| Keep the latest, up to half of the average replica (chosen; run with a profiler) | 1.9, 81 | 2.8, 62 | 4.1, 107 |
| Keep up to 0.8 | 2.5, 87 | 3.5, 111 | 4.6, 120 |
| Keep half, and send patches for cold rows | 2.3, 79 | 4.3, 72 | 6.0, 93 |

I expected keeping hot rows to win clearly under skew. It barely does: the rows that changed since the horizon stay in any case,
and they are the hottest. Keeping half stays because it is no worse where there is skew, and leaves more rows for readers that must
not block. Keeping more means smaller, more frequent segments, and loses everywhere.

A patch makes each follower read the old row. A whole value costs a few more bytes of log and saves a third of the CPU with one
follower. The follower then has no old row for its undo log, so it notes "ask the disk" there.

I did not build eviction of whole shards that are loaded again on a miss. Every epoch touches every shard.

## Filters at ten times the budget

With 200 million rows in 510 MB, filters of 12 bits would take 300 MB or more. They are cut to about 5 bits in the oldest segment
and 9 in the others, and 30% of new keys then cost a read, against 1.5% with full filters. Filters and block indexes took 214 MB.
I did not try filters with a cache line for each key, which are more exact for their size.

## The store alone at ten times the budget

`LargeStateBenchmark FOLDER 200 510 20` runs a leader and a follower in one process, each with 200 million rows (5.18 GB) and a budget of
510 MB. The files were cached. [Whole clusters](runs/release-0.1.0-storage.md#ten-times-the-budget) take 12.5 µs of CPU for an insert on nodes of
512m, whose stores get a fifth of this budget.

| | Inserts | Updates, Zipf 0.99 | Updates, uniform |
| --- | --- | --- | --- |
| CPU for each row, both replicas and the driver | 2.2 µs | 3.7 µs | 6.1 µs |
| Written for each row by each replica | 140 bytes | 90 bytes | 126 bytes |
| Most memory off the heap | 499 MB | 448 MB | 457 MB |

A cold point read had a p99 of 105 µs with the files cached, and 1.07 ms without. So most of a client's wait is not the store's.

## Mistakes

- A leader that finds no row on disk notes that with a tombstone, to spare the `put` a second search. As first written, a pin
  would have taken that tombstone for its own answer, though it still saw the row. I found it on rereading, and it has a test.
- With 250 MB for 30 million rows and epochs of 256,000 rows, memory reached 257 MB. Five epochs of changes, which cannot be
  evicted, and the filters left almost no room. The benchmark now shrinks its epochs by `pressure`, as a worker must.

## Readers behind a writer that lost its processor

`WaitBenchmark` has six writing lanes and two scans on two cores, which other work also used. A writer that is preempted inside
the lock holds up a reader for a whole time slice, and a gateway thread holds up all its connections with it.

| Reader | p99 | p99.9 | Worst | Share of its time in reads over 1 ms | Refused |
| --- | --- | --- | --- | --- | --- |
| Waits for the lock | 86 µs | 31 ms | 266 ms | 24% | none |
| Spins about 50 µs, then throws `NotInMemory` (chosen) | 57 µs | 0.33 ms | 79 ms | 5% | 0.8% |

A refused read goes to another thread or replica. What remains is the reader itself being preempted. The longest `put` took 180 ms,
and I did not separate its own preemption from waiting behind a preempted scan.

## A floor for the log

Holding files to twice the live data rewrites a small store every few seconds. So the log was allowed always to hold what the last 15 s
logged. With 216 MB of live data (`-Dshrink=5`), bytes written for each row fell from 39.7 to 28.8, and CPU for the log and
compaction from 105 to 68 ns. The files were 2.6 times the live data instead of 2.0. A fixed floor would have kept that ratio high
for ever on a quiet node. With 1.08 GB of live data the floor did not matter at this benchmark's rate.

The floor is now [20 s](write-path.md#the-logs-size). The allowance first aimed right at the limits: 1.96 times the live data in simulated
time, and 2.79 with a pin. A real cluster with small tables then reached 2.20 and 3.13. My guess is the seconds by which the horizon and the
compactor trail, so the allowance now leaves room for them. In simulated time that gives 1.85 and 2.69, for 40.4 bytes written a row instead
of 38.3. A cluster at the standard load then had [1.82 and 2.71](runs/release-0.1.0-storage.md#pins-at-the-standard-load).

## Reads of one batch overlap

A leader fetched a batch's cold rows one `pread` after another. No benchmark showed it, because the files were always in the
kernel's cache. It now first names all the batch's blocks with `posix_fadvise`, but only within 20 ms of a small read that took over
50 µs. Threads for reading were the other way. I did not build them: they would cost a wake-up for each batch also when the files are cached.

`LargeStateBenchmark FOLDER 30 300 2` on two CPUs, alternately, in million rows a second:

| | One after another | Overlapped (fd72230) |
| --- | --- | --- |
| Uniform updates, files dropped from the cache | 0.06, 0.05, 0.05 | 0.25, 0.22, 0.21 |
| Uniform updates, files cached | 0.56, 0.53, 0.54 | 0.54, 0.49, 0.52 |
| Skewed updates, files cached | 0.49, 0.50, 0.54 | 0.53, 0.47, 0.49 |
| Inserts | 1.40, 1.48, 1.48 | 1.50, 1.37, 1.48 |

With cached files it may lose up to 5%. On a busy machine a preempted read looks like a slow one.
