# The write path: from a decoded batch to three disks

**Problem.** Half of the main job's CPU, about 1,020 ns an event, lay between the decoder and the disks. The aim was 450 ns.

**Today.** Aggregates' states keep their format of short varints, and rows got smaller instead of wider. A usual row takes one aligned cell
of 32 bytes, and runs of such rows go through loops that call nothing. Rows in the exchange have a fixed width, and a top-N's shards share
[one threshold](top-n.md#a-threshold-for-all-shards). No stored format changed. The path takes 0.54 to 0.63 of its former time, so **the aim
is missed**.

## How it was measured

A throwaway driver ran the main job's five views on one thread, over 256 shards of two real stores, a leader and a follower, with files on
disk. Events came from the built-in generator, whose time is left out. An epoch had 200,000 events in six flushes, which is 80 ms of
the full load, and the floor trailed by 12 epochs. Every 12.5 million events it scanned the audit's three tables, and checked that their
totals agreed with each other. They also agreed between builds.

The machine, a 32-CPU AMD EPYC, had a load of 40 to 130, and the same code took from two to four times as long as on an idle one. So
two builds always ran at the same time on the same three CPUs, and only their ratio means anything.

Three pairs ran, with 8 million items and buyers, 26 million events of warm-up and 25 million measured. The total counts two followers,
three replicas' files, and 1.4 scanned rows for each event.

| ns for each event, release 0.1.0 / 2cb2319e | first | second | third |
| --- | --- | --- | --- |
| Expressions and shipping | 188 / 130 | 172 / 105 | 189 / 141 |
| Stages, with the leader's get, put and seal | 917 / 586 | 790 / 458 | 931 / 622 |
| One follower's apply | 256 / 184 | 231 / 147 | 281 / 213 |
| One replica's log and checkpoints | 379 / 219 | 300 / 124 | 284 / 138 |
| A scanned row | 105 / 58 | 101 / 72 | 119 / 65 |
| **Total, new over old** | **0.63** | **0.54** | **0.63** |

Applied to 1,020 ns that is 550 to 640, against the aim's 0.44. The new side also has the cheaper bookkeeping for each epoch that came
in the same commits. The driver's state is small and it runs slowly, so files weigh more here than in a cluster, where the ratio is
likely nearer to 0.65. Both sides had the same epochs: shorter ones add changes that this does not show.

## Fixed words in the stored row

The plan was to give sums, counts and extremes a word each, to add to them in place, and to probe once for each event. Before building
that, I measured what the wider rows alone cost, by writing those numbers in their nine-byte form. Both ran for 11 million events over 5 million keys.

| ns for each event | stages | one follower | one replica's files | bytes of delta | bytes written by a replica |
| --- | --- | --- | --- | --- | --- |
| **Varints** | 657 | 221 | 179 | 18.2 | 34.7 |
| A word for each number | 926 | 372 | 223 | 23.5 | 55.3 |

A buyer's row grows from 32 bytes to about 90, and three replicas each miss, save and patch all of it. The two followers and the files alone lose
430 ns. In-place updates would spare the grouping table, the merge and the write, which were about 170 ns of those stages. The test is
unfair by one byte a number, and by the fast loops, which end at 32 bytes of value. It was not close enough to build the rest.

## What was built

| change | why | commit |
| --- | --- | --- |
| A header of 8 bytes, and aligned cells of 32 | A row of 40 bytes lay in one and a half cache lines on average, and nearly two were fetched. The undo log shrinks too. | e79dd3a8 |
| Loops for runs of short rows | The general path went through five objects for each row, and branched on its number of words. | e79dd3a8, d03ebb30 |
| Blocks with one layout, packed row by row | In a short epoch a block has 25 to 50 rows, so a header and a loop for each column cost more than its rows. | 4d0f2a9c |
| States merged and written without a branch on "empty" | Half of all buyers have no orders, at random. | 536d6603 |
| A stored set keeps its bytes | It was decoded into a table and written back in reverse, so its patch was long too. | d03ebb30 |
| Old versions are followed in step | See below. | 31194ba7 |
| A combiner also decides at a flush | It decided only when its table was full, which in 80 ms it may never be. With 24,000 events in nine flushes, the two sides went from 1,691 to 1,523 ns, and parcels from 31 to 45 bytes an event. | |

**Short epochs make long chains.** A hot row has a version in every epoch, and a checkpoint reads at the horizon, a second back. Following
each row's chain alone took one cache miss after another, as many as there were changes in that second: a sixth of a checkpoint's
samples. All rows of a page now step back together, and a page of small rows has 1,024 of them.

## The log's size

A checkpoint's cost falls with the room that the log gets, and the room is what disk use may be: twice the live rows at the standard load.
That bound stands, so the log was not sized by free disk alone, which would have saved about 110 ns. The log may hold the last 20 s
instead of 15, up to a quarter of the free disk instead of an eighth. Deltas shrank from 22 to about 18 bytes an event, so that is
about a tenth more bytes than before. A restart replays that much more, and a small store under a heavy load exceeds the bound by that much more.

## What failed, and wrong guesses

- I expected cache misses to dominate. The loops that wait for them were a tenth of the stages and under a third of a follower's time. The rest is
  some sixty passes of 1 to 4 ns for each row, and none of them is worth much alone.
- The largest single cost was in none of the plans: the top-N's 40,000 candidate changes in every epoch.
- Fetching an ordered table's leaves ahead for a batch of inserts took 8% off that index's time, since the branches are then searched twice. It was not kept.
- Other jobs gain little. On five views with text keys, inserts into an ordered table and a "latest 50", old and new took 834 and 864 ns in
  the stages, 355 and 345 in a follower, and 310 and 233 for files. In another run it was 709 and 764, 289 and 299, and 248 and 255.

## Not built

- Rows inside the hash index would save one of the two misses, and make scans sequential. Everything that holds a row's address would change.
- Segments written past the kernel's cache would save perhaps a third of a checkpoint. Restarts and archived pins would then read a cold disk.
- A third replica that only logs is the one large saving left. See [who compacts](who-compacts.md#not-built).
