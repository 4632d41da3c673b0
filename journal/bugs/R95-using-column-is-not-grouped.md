# R95: a column of `USING` did not count as grouped

**Found by** running the queries of PostgreSQL's regression suite.

**How it showed.** `SELECT k FROM a FULL JOIN b USING (k) GROUP BY a.k, b.k` gave `42803`. So did a `LEFT JOIN` of different types.

**Cause.** Without grouping sets, the merged column is computed below the aggregate, and nothing said what it is made of.

**Fix.** Where that column is no key, it is computed again from keys. Only queries that were refused get another plan.
`GROUPING` of an outer query's columns gave the same code, and now gives `0A000`, as such an aggregate does.

**Test.** `aggregate-by-the-sides-of-using.case`.

**The same for subqueries.** Materialize's suite repeats a correlated subquery in `GROUP BY` and the select list. Each copy had its own placeholder, so none matched.
They now match by their text (`aggregate-by-a-repeated-subquery.case`).

**With grouping sets.** A tester of the core found wrong subtotals for `ROLLUP (subquery, the column that it reads)`. The match was tried only for a subquery that was not grouped otherwise,
so this one was computed again from a key that its set lacks. With several sets it is now always tried, and the same case has three such queries. The upgrade marks stored views of this kind, since their plans differ.

**Copies in several sets.** A tester of that change found that it gave NULL, or `0A000`, for a subquery that is written in every set, which 0.4.0 had answered rightly. Each copy was a key of its own, and a pair of brackets hid that two were alike.
`GroupingSets` now makes all copies one key. They match by their text or by their bound plans (`SubqueryShapes`), so brackets and qualifiers do not matter. The case has the tester's queries, and failed before.

Two rules keep right views of 0.4.0 unmarked. A subquery that reads only keys of every set is computed again, as it was then. And the upgrade counts a stored plan's several copies as one key.
A view is still marked if its repeated subquery is missing from some set. That is needless only if the view does not show the subquery.

| Option | Verdict |
| --- | --- |
| Undo the earlier change | The wrong subtotals would return. |
| Only strip brackets from the text | `max(t.id)` and `max(id)` would stay two keys, with a wrong NULL. |
| Refuse two subqueries that may be the same | `ROLLUP` of two different ones would be refused too. |
