# B7: changes that the manual offers without history failed with `55000`

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** Reordering the aggregates of a view that had skipped an event, a further condition on a `numeric` key, and
switching `on_error = 'skip'` on for a long hopping window all read the source again.

**Cause.** Any fitted plan was refused once a row had failed. A condition on a key whose equal values can differ was never taken
for one on whole groups. And a view that skips does not add up before a join, so it compiled to other operators.

**Fix.** Failed rows count only where the new version would treat them differently. A condition may compare such a key. For a
version that skips, `StateReuse` also tries the plan with the adding up spelt out. A condition on a join's key, which the planner
repeats for the other side, no longer needs history either.

**Test.** `KeptStateTest`: `theAggregatesOfAViewThatHasSkippedAnEventAreReorderedWithoutHistory`,
`aNumericKeyIsComparedWithoutHistory` and `aViewThatAddsUpBeforeAJoinSwitchesToSkippingWithoutHistory`.

**Cost.** Where such a view skips a row above the join, it lists the partial sum and not each event.
