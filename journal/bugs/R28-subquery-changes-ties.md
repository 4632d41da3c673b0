# R28: a subquery changed which tied row an as-of join took

**Found by** the review of 5b9c50d9.

**How it showed.** Two prices had one time. The join gave 30, and 20 once the query also had a correlated subquery on another table. `lag` changed
in the same way, and so did both in a `WITH` query that is used twice.

**Cause.** Such a subquery computes the outer rows again. To make the copies agree, the binder added tie-breaking keys, before it knew what the query reads.
It took all columns that any call of the window could read, and put the subquery's own first.

**Fix.** `WindowTies` settles copied windows once the whole query is bound. All copies go by the columns that any of them reads, in their relations' order,
as a single window does. A shared `WITH` query goes by what its outputs depend on. Dropping just the unread columns was my first plan, but a subquery on a later column
would still have put that first.

**Test.** `asof-ties-beside-a-subquery.case`.

**Cost.** Stored views with the old order are [marked](R34-stored-plans-differ-from-their-text.md).

**Left.** A lone `row_number`, `DISTINCT ON` or `LIMIT` takes the columns that it reads in no stated order, and a join or a subquery can change that order. In a shared `WITH` query,
unread columns decide too. PostgreSQL leaves these ties open. One order for all would change nearly every stored ranking, and each would then need its history.

**Tried and undone.** I let only the columns that a shared `WITH` query reads break its ties. The expected failure then passed. But an upgrade from 0.4.0 marked an ordinary view of each day's latest row, which then
gave `55000` and would have needed its history. Its rows were as right as PostgreSQL's, so that is worse than the bug.

**Why no other fix is left.** The upgrade could accept the old order without a mark. But such a view would go on choosing by the unread column while its own query no longer did,
and today the two agree. It cannot be repaired in place either: a ranking over events has dropped the rows that lost a tie. So any other order marks right views or parts them from their queries.

## Fixed after all

Since old state is [marked by its definitions](../marking-by-definition.md), a marked view costs one statement, and the manual's rule can hold for `row_number` too. `DISTINCT ON` and `LIMIT` have no such rule, and keep their plans.

`WindowTies` now settles the copies of a `row_number` as it does a window's. A lone one gets sort keys only where its plan carries the columns in another order than their relations have them.

| Option | Verdict |
| --- | --- |
| Sort the columns that a ranking carries | No stored plan would differ in a way that the upgrade sees, so old views would part from their queries unmarked. |
| Always add all columns as keys | Every stored `row_number` would be marked unless keys rule its ties out, and no replacement could drop a column from one without its history. |
| Add the fewest keys that give the right order | Chosen. Only the views that really chose otherwise are marked. |

**Where the rule cannot be kept,** and the page now says so. A ranking over events has dropped the rows that lost a tie, so a replacement that keeps it, and reads fewer columns, keeps that choice. And a shared `WITH` query is settled before its uses are bound, so all its outputs count as read, as they do for other windows.

**Computed columns.** The fix at first gave no key to a column that can fail, as `price + 1` can, lest it be computed for rows that are dropped. Those then went by the select list's order.
But a ranking computes all that it carries anyway, so the exception saved no row from failing, and is gone.

**The input's order.** A ranking by itself keeps it only where it continues the ranking's own `ORDER BY`, as the manual's rule for the order of rows says. A window with other functions keeps it always.
The page on ties promised the latter for both, and now names the difference. One rule is possible, and was not built: each stored `row_number` over `UNION ALL`, `unnest` or another ranking
that can tie would be marked and need its history, although its rows follow the rule for the order of rows.

**Test.** `row-number-ties.case`.
