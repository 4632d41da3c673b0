# V15: a view of 0.1.0 took back rows that it had never got

This is how it stood in release 0.3.0. Since then, [the upgrade judges such state](../judging-old-state.md).

**Found by** the review of 14958fd2.

**How it showed.** A row with `NaN` or `infinity` had failed a cast in 0.1.0. Deleting it after the upgrade left NaN, a phantom
group or a lasting error.

**Cause.** The retraction is computed with today's functions, and nothing records under which release a row came. So the old
meaning cannot be reproduced.

**Fix.** In a view of layout 0, `DoubtfulRetractions` finds the retractions that reach a conversion to a value that is not finite,
or a limit on a row's cost. It holds them back, and the view fails with `55000` until it is replaced. Its state is kept, and the
replacement builds only that operator and those above it again. A join's own condition is checked in the same way
(`PairErrors`). Damage from a deletion under 0.2.0 has left no trace to check.

A tester of the upgrade compared 119 expressions between the releases, and found three more kinds of row that had failed: a zone from
a column that is not named like `Europe/Berlin`, a format from a column with an offset in it, and arrays of values that are not finite.
`OldRefusals` now has them all.

At first the view also failed for a row that came after the upgrade. `SureArrivals` now counts those by the values that the route reads, in
the shard where they pass. A retraction that matches one takes back exactly what it added, even if an older row has the same values.

**Test.** `ChangedMeaningTest`.

**Cost.** Those views compute each batch of a table or an operator twice, and store the values of each such row once more.

**What is left.** A tester of the upgrade showed that this can cost a right view its totals: if the row's table is joined with events,
the replacement needs their history. The check stays, since without it other views give wrong totals in silence. Nothing tells a row that came under 0.2.0
from one of 0.1.0, since that release noted no arrivals. The pairs of a join's own condition are not noted either.
A view that 0.2.0 replaced no longer says that its rows are from 0.1.0. It is suspended if it loses such a row, and only
`history = 'discard'` builds it again. `doubtful-row-ends-an-old-join.py` shows both.

## Costly rows that went under 0.2.0

**How it showed.** We ran `costly.history` under 0.1.0, changed its costly row under a later release, and upgraded. After 0.3.0, all four views already gave `55000`. After a `DELETE` under 0.2.0, two gave `54000`, and
the two with `on_error = 'skip'` counted 2 for 1.

**Cause.** A skipped retraction leaves no count. In other views it does, until a new costly row makes up for it.

**Fix.** `DoubtedInputs` marks such a view if it skips. Any other is marked if [its input](V51-zones-within-texts.md) has a costly row now, or cannot be read again.

**Test.** `StoredCostlyRowsTest`, which was seen to fail on the build before, and `DefectsTest`. The runs above were repeated.

**Cost.** Right views of 0.1.0 are marked too: all that skip and compute with an unbounded `numeric`, and those whose costly row was never changed.

**Numbers that a formula makes long.** A tester of the core found `power(i::numeric, 900) * 2`, `round(r, i) * 2` and a product of four `numeric(900)` still counted, unmarked. Only columns of unbounded `numeric` were suspected.
`NumberLengths` now bounds the digits of each formula, so ordinary arithmetic on bounded columns stays unmarked (`NumberLengthsTest`).
A tester of that change found that it added up all parts of a `CASE`, so some 85 branches marked a right view. Only the longest result counts now.
