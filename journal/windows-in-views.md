# Window functions in views

**Problem.** Views had no sliding count for each order and no previous order. Self-joins can stand in for them, but are quadratic in a
key's events, so the rule against card testing failed during an attack.

**Today.** Each partition is a B+ tree in a hashed table, with its root under the partition's key. A node has each child's size,
summaries and number of stale rows. A row has the results that the output has for it. A change marks ranges as stale, and those are
computed again while the turn's budget lasts.

## The choices

Only the chosen designs were built, so the others have no timings.

| problem | other options | chosen, and why |
| --- | --- | --- |
| Where rows lie | A key for each row in an ordered table [costs several puts](ordered-tables.md), and gives neither a position nor a frame's maximum. Fixed buckets of time do not serve `ROWS`. | A tree of up to 16 items a node. A small partition is one value, so an event is one get and one put. |
| What to retract | Computing the old result from an old tree stores less, but new input must then wait for a rewrite to end. | Each row stores its results. Changes that come during a rewrite share it, and neighbours can be freed. |
| Which rows a change affects | All whose frames have the row. A late small value would then cost the whole frame of a `max`. | That range is halved, and a part is passed over if the rows that all its frames share hide the change. After 512 halvings the rest is marked, since halving cannot yield. |
| Equal rows | One entry with a count needs a list of results, since each copy has its own place. | An entry for each copy. Many copies come and go in steps. |
| Sums of floats | Rounding at each node would depend on the tree's shape, and so on arrival. | Exact sums, which queries now use too. |
| Ties | Queries took them as the shards answered. | Both go by the input's order and then by value. A view that turns out to have a window is bound again, since a top-N view takes fewer keys from its input than its query. |
| `RANGE '1 month'` | Each row's own limit is not in order at the end of a month, where PostgreSQL's frame stays put. | The furthest limit so far is one more summary, only for months and a zone's days. |
| Freeing | A sweep over all partitions reads every quiet key again and again, as `lag` keeps one row of each. | A change sweeps its partition, and a timer clears up after the last one. Freed rows leave one item with their count and summaries. |

## What was measured

One node with 16 shards ran on 4 CPUs of a machine at a load of 55 to 70. The figures are the lanes' CPU time for an event, in µs.

The first rows are one key with `count`, `sum` and `max` over a `RANGE`. A table got 100,000 rows in order, and then the 200,000 that
were timed, 2,000 in a statement. The others are a backfill of 1.5 million generated orders of 1.3 million buyers, one run each.

| view | first version | today |
| --- | --- | --- |
| 20,000 rows in the frame | 29.6, 26.3 | 9.9, 9.3, 9.1 |
| 100,000 rows in the frame, in turn with those | 27.3 | 10.5, 10.0, 9.0 |
| A count over a minute for each buyer | 4.1 | 2.8 |
| Two `lag` for each buyer | 3.1 | 2.3 |
| A plain `GROUP BY` buyer, whose code did not change | 1.1 | 0.9 |

The first version spent its time in searches from the root. Now the tree remembers its last leaf, a row looks at its neighbour before it
searches for peers, and a frame reuses the middle of the last one. The input's sort compares a long first. These were not timed apart.

An early row under a running total of a million rows took 4.3 s on a node of 1 GiB. The slowest write to another table took 0.26 s meanwhile.

Three nodes of 2 GiB then ran both views for five minutes at 15,000 orders a second, with a watermark. Beside them one key got 1,800 events
a second into a frame of 107,000. Sampled each second, no view trailed by over 0.17 s. The count's state stayed at 270 to 278 MB a replica from
the second minute on, and the hot key's at 5 to 8 MB. That of `lag` grew with the buyers, to 235 MB.

## What failed

- Leaves were split only when rows came. When 3,000 narrow rows each got a `first_value` of 300 KB, a leaf of megabytes was written
  and read again for each row, and the view had not caught up after 40 s. Wide results now split their leaf too.
- All input went into the trees at once. A backfill gave one key 540,000 events in an epoch, which took 3 s, and the view was set aside.
  Beyond 2,048 changes, a partition's input now needs budget, or waits in a table.
- The first such version computed results after each page of waiting rows. Out of order, each page made a whole frame stale again, and a
  million events were not in after 70 s. Results now wait until no rows do. That backfill takes 48 s on three cold nodes that share 4 CPUs,
  and other writes still waited for up to 3.7 s during it.

## What still costs more than it changes

- `lag(x, n)`, and the value at an end of a `ROWS` frame, compute up to `n` rows again even if all their values are equal.
- `ntile` with buckets of at most 16 rows computes its whole partition again.
