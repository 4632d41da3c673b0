# L27: a suspension lost the totals of an aggregate that was joined on its key with a stopped one

**Found by** a tester of the fixes to views. A tester of the core found that the first fix missed formulas and second joins.

**How it showed.** Lifetime revenue by shop was joined with a count by shop over a join that overflowed. `RESUME` failed with
`55000`, since Kafka had dropped the early orders.

**Cause.** `AggregateJoinRewrite` merges two such aggregates into one operator, which stopped as a whole.

**Fix.** The failed join is now [held](L7-suspension-loses-totals.md), so the merged aggregate never stops, and `RESUME` keeps both
sides for any kind of join. A replacement that changes the right side keeps the aggregate with that side severed, and builds the
right one anew beside it. That now also works for a left side with formulas, and for several such joins.

A replacement that changes the left side keeps the right one in the same way (`RightSides`), for a join that drops NULL keys, as the
merged aggregate has done. If the left side's failure is one that cannot be held, both still stop, which is part of what is left of L7.

**Test.** `HotKeyTest`, and in `SuspensionTest`: `aReplacementThatMendsTheLeftAggregateKeepsTheRightOne`,
`rowsThatHaveComeAndGoneNeverReachAHeldJoin`, `aReplacementKeepsTheAggregatesThatAreJoinedWithStoppedOnes` and
`anAggregateThatIsJoinedOnItsKeyWithAStoppedOneKeepsItsTotals`.

**Tried in vain.** The first fix offered the planner the left side with its formulas, from which the aggregate's own columns do not follow.
Once a replacement could keep a held join, it did so also for a query without the hot key, by moving that condition above the join.

**Cost.** After such a replacement the view has a real join, and keeps the right side's old values unused.
