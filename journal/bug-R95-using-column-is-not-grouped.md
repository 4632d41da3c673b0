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
