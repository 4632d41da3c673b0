# B23: a view with a subquery over a ranking could not be replaced without history

**Found by** a tester of the fixes to views. The fix of [Q4](Q4-subquery-over-tied-rows.md) caused it, and no release had it.

**How it showed.** Switching `on_error = 'skip'` on failed with `55000` for such a view of release 0.2.0, or after `ADD COLUMN`.

**Cause.** All columns of the input joined the ranking's order, and a stored ranking was kept only for the very same order.

**Fix.** Only the columns that decide the subquery's outer values break ties. A stored ranking by row numbers is kept if the wanted
order is the start of the one that it really has, including the remaining columns by which it breaks ties. A `WITH` query that is
used twice ranks by all columns again, as in 0.2.0.

That left a ranking in such a `WITH` query to need history after `ADD COLUMN`, since its order had grown. A stored ranking is now also
kept if the wanted order goes on after all the columns that it holds. Rows that tie in those look the same, whichever is picked. A tester of the fixes showed that this is false
for values such as 1.0 and 1.00, so a ranking that holds such types is not kept in this way.

A view of 0.2.0 still needs history if its ranking breaks ties by another column before those that the subquery reads. Q4 may have
spoilt such a view, and the planner cannot know that it has no ties.

A column that was added to a join's left side broke ties before those of the right side. It now breaks none if neither the `WITH` query nor the
replaced plan reads it (`SpareColumns`). Always leaving added columns out would have cost the views that were created after `ADD COLUMN` their state.
A `SELECT *` reads the column, and still needs history.

**Why these refusals stay.** In each, the stored ranking has broken its ties in another order than the new text asks for, and over events it has dropped the rows that lost.
Keeping it would serve other rows than the view's own query, and the two uses of a `WITH` query could disagree. Leaving the added column out of the order is the change that [R28](R28-subquery-changes-ties.md) tried and undid.

**Test.** `KeptRankingsTest`, `replace-keeps-shared-ranking-after-add-column.case`. What is left shows in
`shared-ranking-needs-history-after-add-column.py`.
