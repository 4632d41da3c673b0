# Testing logged windows

A model that had not written [the logged windows](../logged-windows.md) tried to break them. It had read the author's notes first, so its view was not wholly its own.
The machine had a load of 50 to 140 on 32 CPUs, and each cluster shared four of them with Kafka. All times are from single runs.

## What broke

**Outside UTC, every `RANGE … PRECEDING` was wrong.** There the limit is the time plus a negative interval, and the plan took its sign from the word `PRECEDING` too. So frames lay ahead of their rows, or were empty:
all 3,600 rows of the first view that was compared with PostgreSQL differed. pgjdbc sets its JVM's zone, so this was plain use. The sign now comes from the formula, which must be a known shift of the order's key.
Reading the log's own code had found no wrong answer. The bug lay in the compiler, and all earlier tests ran in UTC.

**Each move between log and trees refused reads,** however small the shard. The new home now takes the input in the same turn. A shard with mixed scales also returned to the log again and again,
only to leave it. Now a sample of its trees must first fit a trial index.

**State that merely grew refused reads.** A shard that ran out of memory dropped its index, and input waited for its trees. But a complete index needs no chunks, so it can serve while the move uses them up.
Memory is then freed only afterwards. So each shard leaves at its own mark, or all would leave together.

Three nodes of 1 GiB took 40,000 events a second into a count over an hour and a `lag`, which outgrew the indexes' share at about 4 million rows.

| Marks, as shares of the store | The index goes at once at | Reads of both views, at about 4 million rows | At 6 to 7 million |
| --- | --- | --- | --- |
| 35% to 40% | 40% | Refused for at least 10 s | Refused for 5 s, and for at least 24 s from 7 million on |
| 35% to 45%, chosen | 50% | None refused, and 1.3 s stale at worst | Refused for 22 s |

The guess for the first row is that all shards' hash tables double together, and leap over the marks. **The last column is open.** The trees may be too slow on so small a store, so that indexes outgrow their moves. That is not proven,
and release 0.5.0 was not run on this input.

## Does a rebuild hold up other views?

Three nodes had 12 million rows in each of those two views, and took 30,000 events a second. A third view read the same source.

| | The third view was stale by at most | Reads of the two views were refused |
| --- | --- | --- |
| No fault | 0.2 s | Never |
| A kill | 1.2 s, and over 0.3 s for 8 s | For most of 8 s |
| A kill, once the two were dropped | 0.4 s | |

So it delays other views by under a second, since it takes the first half of each epoch. The view itself cannot be read meanwhile, and that would be so after a planned move of leads too.
Under `bench fraud` at 120,000 events a second and 12 shards, a pause of 15 s left each rule live in at least 277 of 280 samples, and all answers were right.

Rebuilding in larger steps should give each key's list more rows at once. It gained nothing. With every index dropped each second, the leader took these µs for each new order, in three rounds:

| Step | 64 KB, kept | 128 KB | 256 KB | 1 MB |
| --- | --- | --- | --- | --- |
| Sliding count | 17.9 to 21.5 | 18.7 to 19.5 | 17.3 to 20.2 | 19.1 to 22.9 |
| Two `lag` | 15.8 to 17.3 | 15.1 to 16.7 | 16.5 to 18.5 | 17.3 to 19.4 |

Of a rebuild, finding the lists takes 31%, making room in them 29%, and unpacking 18%. A follower that builds ahead of a planned move would gain more than any of these.

## What held

- Up to 17 views equalled PostgreSQL 15 at seven points, on nodes of 1 GiB in Berlin's zone. They had ties, NULLs, text, float and composite keys, rows of 20 KB, the integers' limits, `NaN`, mixed scales, and a jump of a day across the end of summer time.
  Between the points came a kill, a return, a pause, `ADD COLUMN`, two widenings, replacements, backfills and a kill of all nodes. This ran before the moves in the background.
- Two views' totals agreed with each other through those moves, a backup and its restore. With a move forced after every eighth step, 1,000 random cases still gave the right rows.
- Both infinities may lie in one chunk. Their distance wraps, but not to the code of NULL.
- The author had weakened no test.

## What is left

No cost of an order has fallen, and no index has shrunk. In six rules the profile is flat: merging and computing take 28%, the output and its filters 15%, finding the lists 10%, shipping 9% and rounds 8%.
While the first round ran, `lag` cost the leader 1.3 µs an order, against 0.75 before. All shards had it at about the same time, so spreading rounds out is the next thing to try.

Not tried: backfills from an archive, sinks and serving nodes over these views, `critical` rules, and a full disk.
