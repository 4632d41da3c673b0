# Indexes before moves

**Problem.** Only a shard's leader has the indexes of its [logged windows](logged-windows.md). A new leader read its logs while the input waited, so reads were refused for 8 s and more, also after a planned move.
After one second the view fell behind, and a critical one would have held its sources. At the fraud rules' full load a node's share takes about 6 s of CPU.

**Decision.** A planned move waits for its heirs, which build from a committed epoch while they still follow. A failover builds as before, but by time alone, and that time no longer counts towards falling behind.

| Part | What it is | Why |
| --- | --- | --- |
| The wait | The coordinator names the shards to their heirs, and holds the moves until all have answered, or for 6 s. | A node that stops has 8 s. A choice of leaders can change once a part of it is made, so all go together. |
| Who does not wait | A worker that is down or left out, and a catalog without such windows | Nothing changes for other pipelines. |
| The copy | An heir first copies a log's chunks off the heap, and then indexes them in slices of 5 ms on the lanes. | An epoch is collected within a second. Following a log that drops and repeats chunks meanwhile has many cases. |
| Taking over | The new leader adds the chunks since. The log's token is now a hash by chunks, so it proves that those are all. | No other rule is needed for a log that was emptied or moved to the trees. The index is then built anew. |

## Options

| Option | Outcome |
| --- | --- |
| Rebuild so fast that it fits an epoch | Rows are now dealt into 64 ranges of hashes, so that a key's rows come together and a range's cells lie together. The guess was three times faster. It is about 1.2: see below. It stays, but cannot be the answer. |
| Let the rebuilding take the whole epoch, and move leads in small steps | It holds up all views, and no step is smaller than a shard. |
| Scan the log for only each epoch's keys | Estimated at 0.8 s of CPU an epoch for a node's share. |
| Followers always keep indexes | Three times the memory and most of the CPU time. It alone would spare a failover. |

The real dataflow ran on one thread with an eighth of the full load, on a busy virtual machine. These are the leader's ms for the second after all indexes were dropped, of which 50 to 70 are usual work.

| | Before, one round | By ranges, seven rounds |
| --- | --- | --- |
| Two `lag` | 1,466 | 1,180 to 1,455 |
| Sliding count | 1,382 | 941 to 1,220 |
| As-of join | 183 | 171 to 224 |

So the misses were not the limit. A row takes about 150 ns, of which unpacking and dealing are a third, and finding its list a quarter.

## In a cluster

Three nodes of 4 GiB shared four CPUs of a busy machine with Kafka. A count over an hour and a `lag` each had 7 to 9 million rows, and took 30,000 a second. A third view read the same source. All totals agreed. These are single runs, and the old code was not run again.
[Earlier](runs/tested-logged-windows.md), with 12 million rows, a kill had refused the two views for most of 8 s.

| Event | Reads of the two views | The third was stale by at most, s |
| --- | --- | --- |
| A node returns and takes leads, in two runs | None refused | 0.4 |
| A node stops, among nodes of 3 GiB | None refused for 11 s, and then a few | 0.8 |
| The leading coordinator stops, in the first design | 2 of 97 refused | 0.5 |
| The same now, with one heir that had just restarted | None refused | **3.6** |
| A kill | 4 and 5 of 98 refused, within 2 s | 1.0 |
| A kill, with one heir that had just restarted | Refused for 2 and for 8 s | **4.4** |
| That on nodes of 3 GiB, whose indexes were probably at their limit | Refused for over 14 s | 1.5 |

The first design missed that a coordinator which stops hands its lead over, and that the next leader's first generation moves its shards at once. It now keeps the lead until those have gone.
**A cold heir on starved CPUs still makes all views stale.** That is not traced. An index that no input has used is also lost with its generation.

In all three runs, the log also had both views left behind. In the one whose lines were read, that was during the first load of a backlog, before any fault. Its cause is not traced either.

## The cost of an order did not fall

A path without loops for a row that comes after all others, and quick paths for short texts and numerics in keys, were guessed to save 15%. Old and new shared one CPU, and the figures are the leader's ns for each order in three rounds.

| Rule | Before | After |
| --- | --- | --- |
| Sliding count | 608, 626, 656 | 553, 601, 655 |
| Two `lag` | 851, 809, 770 | 773, 822, 780 |
| As-of join | 530, 484, 487 | 592, 492, 467 |
| A sum and a maximum over 30 s | 1,294, 1,637, 1,271 | 1,201, 1,478, 1,213 |
| An average of 20 rows | 1,122, 1,133, 1,120 | 1,109, 1,109, 1,111 |
| `lead` | 955, 945, 981 | 973, 943, 1,006 |

Only the sum gains beyond the noise, probably since skipping a numeric no longer makes a vector. With shipping, followers and files the rules take 0.9 to 2.1 µs, so **the goal of 1 µs is still missed**, and the limit of 0.085 is 10 to 25 times away.
The JVM's usual inlining was no faster. No method has over 7% of the time, so what is left needs another design, such as rows that stay in columns from the source to the filter.

## At the full load

Each is one run on a machine of 32 CPUs that ran nothing else, with the command of [the earlier run](runs/after-the-redesigns.md#the-fraud-rules). Both had right answers and three copies. **Both missed the limits.**

| `bench fraud` on 12 cores | 143799756 | With these changes |
| --- | --- | --- |
| Cores busy | 10.2 | 9.6, of which lanes 5.1 and gateways 1.9 |
| The tables' lag from second 30 to 70, s | 24 to 32 | 0.3 to 0.4 |
| Their freshness from second 80, p99, s | 34 | 3.2 |
| The rules' staleness, p99, s | 1.9 | 3.4 |
| Queries, p99, ms | 759 | 15 |
| µs a row at the leaders: count, `lag`, join | 1.09, 1.47, 1.24 | 1.01, 1.35, 1.04 |
| MB written a second | 641 | 572 |

All rules were live in every sample of both, so the earlier run's `country_hops`, which was mostly behind, did not recur. Leads moved in the first run and not in the second, and the candidate had other changes too. So the difference is not shown to be a gain of this design.

**The second run's lag came with idle CPUs.** From second 80 to 100 it rose to 2.4 s while the cores in use fell from 11 to 8. The guess had been that the shards' rounds of cleaning come together, but on one thread the leaders' time stays level through them.
What rises then is the bytes written, by 30 to 65% for 12% more deltas. The logs begin to drop old chunks, and the store rewrites a whole replica at once if a quarter of its segments is dead. With that rule turned off, and two of the main job's views beside the rules,
those 30 s wrote 175 MB in each five instead of 215. So the disk is the likely limit, which is not proven. Pacing those rewrites, or keeping chunks out of the segments, comes next.

**The peak day failed.** One run had the full load on 16 cores, with the day cut to 180 s, so that its phases overlapped. It took about 12 cores and trailed by 2 to 3 s before the first fault. The pause came before the killed node had caught up, and stopped all commits.
The lag then grew to 77 s on 10 to 15 cores, although the main job's views are critical, and no rule was left behind until after the load. The killed node was left out three times for its slow disk. The rolling restart and the hopeless view failed,
and the run was ended during its checks, so its answers are unchecked.
