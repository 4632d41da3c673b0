# L27: a suspension lost the totals of an aggregate that was joined on its key with a stopped one

**Found by** a tester of the fixes to views. It is what remained of [L7](bug-L7-suspension-loses-totals.md).

**How it showed.** Lifetime revenue by shop was joined with a count by shop over a join that overflowed, in the same view or in one
below. `RESUME` failed with `55000`, since Kafka had dropped the early orders.

**Cause.** `AggregateJoinRewrite` merges two such aggregates into one operator, which stopped as a whole.

**Fix.** An aggregate whose first input is sound goes on without its stopped inputs. The next version keeps it with its right side
severed, as it would if that side were no longer joined, and builds the right aggregate anew beside it.

Not fixed: if the failure feeds the left side, or the join is a full one, both sides still need their history. Only the last input
of a kept aggregate can be severed, and the right side has not kept its rows with a NULL key.

**Test.** `SuspensionTest.anAggregateThatIsJoinedOnItsKeyWithAStoppedOneKeepsItsTotals`.

**Cost.** After `RESUME` the view has a real join, and keeps the right side's old values unused.
