# Q28: what a query never reaches was computed

**Found by** a tester of plain SQL.

**How it showed.** `release_epoch` and `set_config` ran behind an `AND` that was false. A `LATERAL` subquery failed on rows that
`WHERE` excludes, and `CASE` did not guard a subquery with a join.

**Cause.** The session made all calls before the query ran. A subquery was computed for a copy of all outer rows, and `Deferral` covers
neither `LATERAL` nor a join's right side.

**Fix.** Each call comes with the condition under which `AND`, `OR` and `coalesce` reach it, and is made only if that holds. A call
behind a constant that decides was refused at first, and is now just not made.

If a subquery can fail, `Domains` filters its copy of the outer rows by the conditions above it and by those that reach it. These filters are marked as
dispensable, so a replacement keeps state that lacks them. Such a view can still fail for those rows until it is created again.

**Test.** `sql-unreached-session-calls.case`, `sql-subqueries-fail-only-where-needed.case`, `KeptStateTest`.

**Tried in vain.** Deferring these errors too would have changed the state of stored views. With the filters alone, a further `WHERE` needed history
whenever it read a column that the stored copy lacks. And a tester found that a looser `WHERE` needed history if the subquery counts events.

**What is left.** For that reason a view's subquery that reads a source gets no filter, unless the outer rows are events too. It can still fail
for a row of a table or a group that `WHERE` excludes. Carrying the error as a value would avoid both, but a view that skips would then
drop the whole outer row for one bad event, where today it drops only that pair.

A second look, on paper, found no rule without such a price. To carry errors as values only in views that do not skip would make switching `on_error = 'skip'` on need history.
To filter only for outer rows from tables brings the tester's find back for those. The filter would be free if a replacement could load the events that the subquery's join has
stored, but [joins cannot be loaded from](keeping-state.md#what-went-wrong-or-nearly).

**Cost.** The conditions are computed twice. One is not used if it reads the time, another subquery, or a column of rows that a `LIMIT` or a ranking
has chosen among ties. To change a `CASE` that guards such a subquery needs history.
