# H10: a slow view held commits, and a huge join stopped its view

**Found by** the review of 14958fd2. A tester of the core showed that even a refused `COPY` could stop a join.

**How it showed.** One slow view held all commits through five overruns. A join of over 250 million pairs stopped its view until it
was replaced, which needed its history.

**Cause.** An overrun was only counted, and nothing changed before the fifth. A join that stopped threw its input away.

**Fix.** The first overrun slows the view on that worker, so that its operators stop after 0.4 s of a stage and
[queue the rest](L7-suspension-loses-totals.md). Too many pairs now suspend a view that is in use, with its join held, and
`RESUME` works them off. A new view still fails its `CREATE`.

A tester of the views' fixes found that `RESUME` handed the join its stored changes at once, so that it hit the limit again, each time.
The limit no longer applies while a join takes changes that have waited for it. They go to its backlog, and are worked off as a burst.

**Test.** `OverrunsTest.theFirstOverrunSlowsTheViewForTwoMinutes` and `SuspensionTest.aJoinWithTooManyPairsIsHeldOnceItsViewIsInUse`.
`SuspensionTest.aResumedJoinPutsOffAnyNumberOfPairs` failed on the limit before.

**Cost.** The first overrun still holds its epoch. Such a join's reads fail with `55000` instead of `54000`, after two rollbacks.
`RESUME` takes as long as the pairs do, however many they are.
