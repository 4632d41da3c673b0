# Sizing work before it is read

**Problem.** Ten thousand events `{"stars":8000}` into `repeat('*', stars)` killed nodes of 1 GiB, but only on a machine with many CPUs.
Each row was within its limit, and each epoch had a budget of 3.75 MB. But that budget was checked between polls of the source, and one poll
of 4,096 events made 32 MB. Those bytes lay in the function's result, in the encoded rows, in the exchange's buffer and in a message. Eleven
lanes polled at once, and equal rows all went to one shard.

**Today.** Events that have been read must be part of their epoch, so the bound comes before the read: each batch is sized for the most that
the views could make of it. Two further lines of defence watch the heap while the batch runs.

| line | rule | where |
| --- | --- | --- |
| Before | The views' expressions give the most that a row can become: a constant, and a multiple of its size. Polls, pages of a backfill and steps of a write are cut so that even this fits. | `RowCost` |
| Between batches | Scratch arrays of over 128 kB are counted as they grow, and a lane drops its operators when all lanes' growth passes a twelfth of the heap. Buffers that stay are sized by the heap. | `Wiring`, `Scratch` |
| During | What each view allocates and sends in a stage is added up over all lanes. Past a sixteenth of the heap its paced operators stop, and it gets more only while two fifths of the heap stay free. It may never send more than a fifth, since all workers may send to one. | `HeapGuard` |

The worst case only sizes a batch. An epoch's budget is charged with what was really made, so harmless values cost nothing but smaller batches. Views that
copy or add up columns keep their batches of 4,096.

## Options

| option | verdict |
| --- | --- |
| Size polls by the growth seen so far | The first costly batch is the one that kills. |
| A lower limit for each row | It fails rows that are fine, and ten views or two functions bring the problem back. |
| Fewer lanes on small nodes | One poll alone made 128 MB of copies. |
| Charge sources with the worst case of later stages too | One `repeat` over an aggregate would hold its source to 5,000 events an epoch on 8 GiB, however small the aggregate. |
| Let any edge put rows off into a backlog | Later stages would be slowed and never suspended. But a part of an epoch's changes can break a unique key downstream, and joins that share an aggregate's table would run ahead of it. Not built. |

A join, a ranking or an expiry in a view that has such a function always uses its backlog, and stops once the view has really sent too much. A function that
makes much of an aggregate's or another view's rows is only guarded. If a burst does not fit, its view is suspended with that reason.

## What was measured

A Java agent collected the heap whenever it grew, and noted what was left. Nodes had 1 GiB, so 256 MB of heap, on a machine that other jobs shared. Each row is one run.

| test | CPUs seen | most live heap, MB |
| --- | --- | --- |
| The costly events, before | 32 | Nodes died in two runs of two. |
| The same, with polls sized | 32 | 68 |
| `CostlyInputTest`, seeds 1 to 3 | 32 | 88 |
| Seeds 1 to 9, before pages of scans were bounded in bytes | 32 | 192 |
| Seeds 10 to 18 | 2 | 149 |
| `LargeWritesTest` with 5 million rows, and 600,000 into five indexes | 32 | 80 |
| `BurstLimitsTest` | 8 | 69 |
| `FailingViewsTest`, whose views run into the guard | 32 | 123 |

The high peaks came with rows of 500 kB. A ranking keeps its first 1,024 rows in about eight copies, whatever their size, and only the guard bounds that.

## What we got wrong

- A scan sized each page by the rows before it, so a run of long rows after short ones came in one page, and in five copies. A page that outgrows 2 MB is now read again with fewer rows.
- The first guess was that sizing polls would do. The hot shard's node still held 170 MB after collections. Each lane kept up to 8 MB of buffers for deltas
  and 6 MB for the exchange, sizes that had been chosen for large heaps.
- A combiner reported 32 bytes for each group, also for `max(note)` over notes of 500 kB.
- A function that fails for one row is run again row by row, and kept the strings of its first attempt.
- An input too large to open was blamed on no view, so its epoch would have been rolled back for ever.
