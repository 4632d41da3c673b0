# Q5: a sorted subquery's order was dropped

**Found by** the review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** `row_number() OVER ()` and `DISTINCT ON` ignored the order of their input. In a view or a correlated subquery, so did
`LIMIT`, `lag` and `array_agg`.

**Cause.** A ranking breaks ties by value. Views and correlated subqueries dropped a sort that keeps all rows.

**Fix.** `InputOrder` makes the order of an operator's input into keys of that operator, if the operator's own order is the start of it. A
sort that a view drops leaves a note for that. In a query, rows that arrive in order anyway get no keys, so a bare `LIMIT` still stops early.

A tester of this fix found that rows did not always arrive in order. A left join, and so a correlated subquery, gave the rows without a match last.
It now gives them in their place. An inner or semi join may swap its sides, so a sort below one becomes keys too. A constant key counts as none.
A tester of the clients found three joins over which a view and its query still differed: a full join, a left join that `WHERE` makes inner, and one
whose left side is a single row. They now have keys in both. Sorting a full join's NULLs last also moved real ones, so a key of its own
puts the rows without a left side last.

**Test.** `sql-order-through-joins.case`, `sql-order-through-joins-in-views.case`, `sql-order-of-sorted-subqueries.case`, `limit-over-sorted-subquery.case`, `KeptRankingsTest`.

**Tried in vain.** Breaking ties by all columns caused [Q30](Q30-collections-lose-their-pairing.md),
[Q31](Q31-subquery-changes-a-limit.md) and [B23](B23-subquery-over-ranking-loses-state.md). So a view's ranking that has an order of its
own takes further keys only from an `ORDER BY` that begins with it.

**Cost.** Such operators sort by longer keys. A stored view keeps its plan and its state. Replacing one that had ignored an order builds that
ranking again, which needs history if it reads a source.
