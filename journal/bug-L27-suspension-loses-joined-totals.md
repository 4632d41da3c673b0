# L27: a suspension lost the totals of an aggregate that was joined on its key with a stopped one

**Found by** a tester of the fixes to views. A tester of the core found that the first fix missed formulas and second joins.

**How it showed.** Lifetime revenue by shop was joined with a count by shop over a join that overflowed. `RESUME` failed with
`55000`, since Kafka had dropped the early orders.

**Cause.** `AggregateJoinRewrite` merges two such aggregates into one operator, which stopped as a whole.

**Fix.** The failed join is now [held](bug-L7-suspension-loses-totals.md), so the merged aggregate never stops, and `RESUME` keeps both
sides for any kind of join. A replacement that changes the right side keeps the aggregate with that side severed, and builds the
right one anew beside it. That now also works for a left side with formulas, and for several such joins.

Not fixed: a replacement that changes the left side needs the right side's history. Only the last input of a kept aggregate can be
severed, and the right side has not kept its rows with a NULL key. No attempt was made in code at that part.

**Test.** `SuspensionTest`: `rowsThatHaveComeAndGoneNeverReachAHeldJoin`, `aReplacementKeepsTheAggregatesThatAreJoinedWithStoppedOnes` and
`anAggregateThatIsJoinedOnItsKeyWithAStoppedOneKeepsItsTotals`.

**Tried in vain.** The first fix offered the planner the left side with its formulas, from which the aggregate's own columns do not follow.

**Cost.** After such a replacement the view has a real join, and keeps the right side's old values unused.
