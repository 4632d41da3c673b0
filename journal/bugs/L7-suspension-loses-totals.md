# L7: suspending a view threw its totals away

**Found by** the review of 14958fd2.

**How it showed.** One join of a view overflowed. Its lifetime revenue could not be got back once Kafka had dropped the early orders.
Valid but wide rows were enough to suspend a view, and deleting 320 upserts of 500 kB also stopped their source.

**Cause.** An operator had only two states: it got all of an epoch's rows, or none ever again. Only joins, rankings and `now()`
filters could put work off, so an aggregate or an upsert source that made much of a short record could only fail.

**Fix.** An operator's input can wait in a queue in its shard (`InputQueue`), which commits with the offsets.

- A failure names its operator. At a suspension that one is held, so its input goes to the queue and all else runs on. `RESUME` keeps
  all state and works the queue off. A held join adds its changes up (`HeldChanges`), so rows that broke it and were deleted never reach it.
- A view that has failed or overrun once is slowed (`ViewFailures`, `Overruns`). It, and the operators that feed it, take their queue
  in steps that start with one key (`SmallSteps`). An operator that is seen to amplify its input does so without a failure (`Feeding`).
- A long ranking reads its summaries page by page, and their keys are cut to what separates two segments. Each used to hold a whole row, which was also the unbounded memory of long lists in M9.
- Every operator can be held. A short top N adds its changes up (`HoldingRunner`). One that reads its input's table again notes which
  partitions are stale, and computes them from that table at `RESUME` (`RefreshingRunner`). A ranking over an aggregate's groups was also
  not kept by a replacement if its rows had no unique key (`NodeLikeness`).
- Before a held join goes on, its `Backlog` is recalled into the held changes, where deletions cancel it. The first entry may be partly
  paired, so its pairs are taken back up to where it had paused. Retractions go first, which a side that is shared with an aggregate needs.
- Held operators go on in turn (`Caution.resumingInTurn`), since an earlier one may yet delete the rows on which a later one has failed.
- What fails on its way into a held operator is blamed on the operators of the view that feed it. A held operator outlasts 20 shortages.
- `row_number()` owes the many copies of one row as runs of places, and emits them within its allowance (`NumberedCopies`).
- `min` and `max` store wide values a few at a time. Each branch of their tries holds eight values, so taking many changes at once filled the heap.
- Other views waited for 10 to 25 s, because each budget was in bytes and its own. A trace of seed 11 showed epochs of 25 to 54 MB, of 2 to 5 s
  each, with no view over its limit. A worker now shrinks all budgets while its epochs are slow (`Pace`). One wide row in each shard
  overdrew a slowed operator's share in every epoch, so half of that debt now carries over. A slowed view also has one budget for all its shards.
- Lists of 50 rows of 500 kB killed a node, whose checkpoint copied that one value. A top N now fails before its value passes a tenth of the heap.
- A tester of the views' fixes found that `RESUME` of a ranking of an aggregate's groups failed after some 40 rows of 512 kB were deleted.
  They were taken back from the top down in one epoch, and each renumbered the others: 87 MB for 30 rows of 300 kB. `Shortlists.refresh` now takes
  rows back from the bottom up, adds others from the top down, and pauses after a megabyte.
- [V37](V37-resume-needs-the-heap-that-was-full.md), [V38](V38-one-event-drops-totals.md) and [M16](M16-merge-holds-every-version.md) have what was found after that.

- `several-wide-lists-kill-a-node.py` no longer killed a node in six tries, but two variants did at once. With twelve lists of 12 MB, three scans each read theirs from the disk, where nothing
  counted the blocks. With one list under six pins, a checkpoint after a restart put all its versions into one buffer. Such arrays now need room (`LongCopies`): a read gets `53000`, a view fails as for any
  other array, and a checkpoint rests and is tried without merging. With it, the script of the pins passed. That of the twelve lists killed no node in five minutes, but did not end: a scan took over 8 s, and the collector most of the node's CPU time.
  `CopiesOfListsTest` killed the node without the fix while it had 20 pins.
  The price is that a list under many pins may not leave memory, or have its files merged, until they are released. With 20 pins the test passed once, and once its 17th write waited
  for that, with 386 MB of pinned versions. So it takes twelve, and that wait is part of the known issue. **As it stands, neither of its cases has been seen to fail without the fix:** the same steps with twelve pins did not kill the old code.

Not fixed:

- Replicas that apply a delta, a start that loads several shards, and rewrites on a short disk cannot be refused, and still copy such values unguarded. No run died of those.
  Cutting a list into several values would end all this. But look-ups, subscriptions, backfills and sweeps each rely on one key for a partition, so it was not built.

- A short top N of very wide rows is still suspended, though it now keeps its state (`views/wide-top-n-is-suspended.py`). It would need
  another layout for wide rows, and to change to that while it runs. That was not tried.

The operators of a suspended view cause no backpressure, on purpose: a held one stores its input anyway, and the sources have other readers.
An aggregate's queue is not added up, so one epoch's changes to a group reach it whole even if they are deleted later. Its counts never fail,
and since the other fixes no input was found that gets it suspended for their size: neither values of 500 kB from a table, nor 160 MB from a join.

**Test.** `SuspensionTest`, `HeldOperatorsTest`, `SlowedViewsTest`, `WideRowsTest`, `ExtremesTest`, `ViewFailuresTest`, `PaceTest`, `FailingViewsTest`,
`JoinOperatorTest.aJoinThatIsHeldInTheMiddleOfABurstGoesOn`, and the slowed and held views of `RandomViewsTest`. `HeapGuardTest` pins the bound on a stored value, but
only a real node shows whether that is low enough. `CostlyInputTest` passes with `-Dcostly=40000` on four CPUs, where other views wait up to 4.3 s in seeds 1 to 3, and up to 6.1 s in seed 11.
After V37 and M16, seeds 1 to 6 passed so on three CPUs. Other views waited up to 5.7 s, and seed 5 took almost seven minutes.
Its default stays at 1,500 costly rows: beside a build on the same CPUs seed 1 waited 8 s, and the test allows 10.

**Tried in vain.** Freezing the state with Kafka's offsets cannot work for an operator that reads a table, and loses the totals if the
suspension outlasts retention. Stopping only the failed operator and those above it saved the others' totals, but not theirs. Sizing
steps by their time alone shrank them to one record where each had a fixed cost, and the queue never ended. A share for each shard
was overdrawn by one wide row in all 16 at once, so a lane now carries that debt to its next shard. Storing an extreme's values a few at a time
did not save a group that a join feeds with wide rows. That took smaller pages of pairs, and a slow start after each rollback. A bound of a twelfth of the heap on a stored value
suspended a list of 25 events of 900 kB that had worked. At a sixth and at an eighth, a list of 50 rows of 500 kB over a table killed the node again, in one run each.
At a tenth it was suspended in both of two runs, and the 25 events passed. Refreshing a shard's
candidates in one step failed `RESUME` on the size of what it took back.

**Cost.** A suspended view stores its input without bound, until the disk's backpressure stops its sources. A slowed view can make
the views and upsert sources that it reads answer `57P03`. A hopeless view costs four rollbacks for memory instead of two. Each
visit of an operator has one more look-up. The catalog, `Replace`, `SuspendView` and the summaries of rankings have a new field
whose absence means the old behaviour, and the queues are new tables. The protocol has changed. Bursts and wide events take longer where
epochs are slow. A view that keeps failing on the way into a held operator rolls back over 20 epochs before it is given up. A short top N whose value
would grow beyond a tenth of the heap is suspended, where it might have got by.
