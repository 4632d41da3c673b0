# Hundreds of views on one source

**Problem.** Release 0.3.0 took 5.8 cores for 500 small aggregates at 30,000 events a second, each of one country's orders. A transaction with 450 such views
never finished, since each view read the history for itself.

## What each change gained

Three nodes without their warm-up shared four CPUs of a machine with a load of 55 to 90. Each figure is one run, and each row includes those above it. Unrelated work on the store came in between the last rows.

| Change | 450 views on a live source | 500 views that are running |
| --- | --- | --- |
| Views of one build share a cursor, and all views share the terms that their filters begin with | Loses ground, with one election | Only just keep up on 3.8 cores, in epochs of 410 ms |
| A group's replay and readings are sent once, and [a busy voter causes no election](opening-sources.md) | Gains no ground, and another view gets 4.0 s stale | |
| Each slice lies in one band | Done in 34 s, and the other view within 2.0 s | 2.7 cores, in epochs of 86 ms. One more `CREATE` takes 6.5 s. |
| Views of different values share a batch's room | | 3.2 cores. One more `CREATE` takes 4.3 s, over a third more events. |

We did not trace why the last run took more cores. **The goals of 2 cores and 2 s are missed.** Shared filters, skipping the look for a queue, and sweeping a shard's tables an eighth as often were
not measured by themselves. The sweeps had been 8% of the lanes' time.

## The wrong guess

We expected the filters to matter most. With them shared, a row still cost 7 µs, and reading and filtering were only 8% of the lanes' time. 500 views in 256 shards are 128,000 tables, each with three copies.
An epoch changed a row or two in a table, and each visit missed the cache several times. The profile's removable items came to about a quarter.

So an aggregate gets one band of 16 shards if its filter fixes a value and its source already has as many views as there are bands.
Only views that fix other values count. At first all did, and the dashboards' `kind = 'placed'` put millions of groups into one band.
Since the choice depends on other views, it must be made once. A transaction's new view was compiled for a replacement over it and
again for itself, and the replacement then missed its groups. `StateReuse` now stores the graphs that it relies on.

| Option | Why not |
| --- | --- |
| Fewer shards by default | It bounds how far every cluster can grow. |
| One table for many views | Dropping, replacing and measuring a view all go by its tables. |
| A band for every filtered view | A source's only view must be able to use all workers. |

None of those was built. The price of the choice is that one heavy slice has only 16 shards unless it says `shard_by`, and that a join cannot read its groups in place.
A replacement keeps the old version's layout, since the state of the views over it may rely on that.

## What is shared

Workers group views by where their cursors really stand, since committed offsets can be equal for views that began an epoch apart. Different builds stay apart, or a costly view would hold up another session's.

A shared filter passes on the rows for which it fails or gives NULL, so each view reports the errors that it would alone. Its time is charged in full to each of its views,
because leaving only one of them behind would save nothing. So views' costs can add up to more than the lanes' time.

## The onset of falling behind

This is unchanged. Right after a start, 12,000 events for a formula of about a millisecond left a plain view 3.3 to 3.9 s stale, in three shapes of view. The verdict came 2.4 to 2.8 s after
the batch, and a second batch cost 0.6 to 0.9 s. So most of the delay comes before pacing, and a smaller first budget would not cure it. The leader judges only epochs that have committed.
A worker would have to report the view while its stage runs.
