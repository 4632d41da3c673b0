# V29: a skipped right row took its left row with it

**Found by** a tester of bursts and replacements.

**How it showed.** With `on_error = 'skip'`, a left join of two aggregates lost a seller whose mean refund divided by zero.

**Cause.** `AggregateJoinRewrite` merges both sides into one group, and the whole group was skipped.

**Fix.** In a view that skips, an outer side that fails counts as missing, and a second copy of the group raises the error so that
it is listed. Only views of layout 2 do so. Stored views keep their rules, and so take back each row as they got it.

**Test.** `UnreachedErrorsTest.aSkippedRightRowOfJoinedAggregatesLeavesItsLeftRow`.

**Tried in vain.** Leaving the rewrite out for such views was ruled out: adding `on_error = 'skip'` to a view would then have lost
its groups.
