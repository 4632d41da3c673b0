# V10: a kept operator failed on rows that the new query excludes

**Found by.** The review of 14958fd2, which read the code, the manual and the journal and tried what it found.

**How it showed.** After `WHERE k <> 0` was added to a ranking by `v / k`, an event with `k = 0` still failed the view. So did a
column that a ranking no longer showed. A dependent kept the overflow of a sum that had been dropped.

**Cause.** A further condition is applied above the kept operator, and what lies below was left as it was. Only aggregates and
joins had their unused columns made harmless. A dependent's operator was kept without a look at its failed rows.

**Fix.** `Disarming` carries the further conditions down the kept plan, and `Leniency` wraps each expression that can fail, so
that it gives NULL for a row that those conditions will drop. All other rows get the same values as before, so the state still
fits. An operator whose input is read in another way is kept only if no row has failed on its way there.

**Test.** `KeptStateTest`: `aNewConditionGuardsTheOperatorsThatAreKept`, `aColumnThatARankingNoLongerShowsFailsNoRow` and
`aDependentLosesTheErrorOfASumThatIsDropped`.

**Tried in vain.** Pushing the condition itself below the operator was rejected on paper: the next version would match that plan
word for word, lose the condition above, and show the stale groups.

**Cost.** Taking such a condition away again needs history, if it has guarded anything. Where the wrapping would make another
operator, as of a join within a time band, the unwrapped one is kept rather than history read.
