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

Not fixed: a top N of up to 1,000 rows keeps its candidates in one value and emits its output at once, so 100 MB of them still
suspend it. It must keep step with the table that it reads again, and so cannot be held either. It is rebuilt from that table, but a
join of its rows with events then needs their history. The same goes for an operator that fails while it is held, on the way into it.
Seed 11 of `CostlyInputTest` still fails on four CPUs: its ranking now takes in all rows, but another view waited 16 s while they were
deleted, where the test allows 10. The cause was not traced. Seed 1 failed in two of three runs on a busy machine: once `max` over
events of 500 kB was suspended, and once another view waited 25 s. Both have 40,000 costly rows (`-Dcostly=40000`).

Not fixed either, as a tester of the views' fixes found: a join may have put rows off into its `Backlog`, and committed that, before they
overflow. Their deletion then waits in `HeldChanges`, behind the backlog, and never cancels them. So `RESUME` fails each time, and building the
join again needs its history. This cause is from reading the code, and no fix was tried. It would have to cancel entries of the backlog, the
first of which may be partly paired. The expected failure is `views/deleted-rows-in-a-backlog-fail-resume.py`.

**Test.** `SuspensionTest`, `SlowedViewsTest`, `ViewFailuresTest`, `RandomViewsTest.viewsThatAreSlowedAtAnyTimeCatchUp` and
`FailingViewsTest`. `CostlyInputTest` keeps its default of 1,500 costly rows, since it does not pass reliably with 40,000. It accepts a suspension only for a count beyond 2⁶³, and then resumes the view.

**Tried in vain.** Freezing the state with Kafka's offsets cannot work for an operator that reads a table, and loses the totals if the
suspension outlasts retention. Stopping only the failed operator and those above it saved the others' totals, but not theirs. Sizing
steps by their time alone shrank them to one record where each had a fixed cost, and the queue never ended. A share for each shard
was overdrawn by one wide row in all 16 at once, so a lane now carries that debt to its next shard.

**Cost.** A suspended view stores its input without bound, until the disk's backpressure stops its sources. A slowed view can make
the views and upsert sources that it reads answer `57P03`. A hopeless view costs four rollbacks for memory instead of two. Each
visit of an operator has one more look-up. The catalog, `Replace`, `SuspendView` and the summaries of rankings have a new field
whose absence means the old behaviour, and the queues are new tables. The protocol has changed.
