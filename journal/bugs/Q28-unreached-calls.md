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

**Test.** `sql-unreached-session-calls.case`, `sql-subqueries-fail-only-where-needed.case`, `view-lateral-over-events-spares-excluded-rows.case`, `KeptStateTest`.

**Tried in vain.** Deferring these errors too would have changed the state of stored views. With the filters alone, a further `WHERE` needed history
whenever it read a column that the stored copy lacks. And a tester found that a looser `WHERE` needed history if the subquery counts events.

For that reason a subquery that reads a source at first got no filter, unless the outer rows were events too. No rule is without a price. These were weighed on paper:

| Option | Price |
| --- | --- |
| No filter | `WHERE size > 0` does not guard `n / size`, which breaks the promise that only needed rows fail. |
| Carry the error as a value | A view that skips drops the whole outer row for one bad event. If only other views do it, switching `on_error = 'skip'` on needs history. |
| Load the events that the subquery's join has stored | None, but [joins cannot be loaded from](../keeping-state.md#what-went-wrong-or-nearly). |
| **Filter, except by aggregates that the subquery does not read** (built) | Changing such a condition needs history, as it does if the user filters in a subquery. A threshold on a total, which was the tester's find, stays free. |

**What is left.** Such a subquery can still fail for a group that only that threshold excludes. Any `LATERAL` subquery can for a row
that is excluded by a condition which the copy of the outer rows cannot take: one with a subquery or `now()`, one on the far side of an outer join,
or one on a column in which a ranking's tied rows may differ.

We took a further condition to be free. That holds for `size + size < 9`, but the plain `size < 3` needs history, as it did in 0.3.0.

**Cost.** The conditions are computed twice. One is not used if it reads the time, another subquery, or a column of rows that a `LIMIT` or a ranking
has chosen among ties. To change a `CASE` that guards such a subquery needs history.

**Tried and undone.** Queries also tested their copy by `now()`, `IN` and `[NOT] EXISTS`. A tester found that the copy then scanned the whole table of an `IN`, so that a query of 0.01 s took 1 s.
Rows that arithmetic or a second `LATERAL` excluded still failed. That was worse than the error. In a view each such test would be a further operator with state, so every stored view of this kind would be marked.
