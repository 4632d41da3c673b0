# Grouping sets, and percentiles and arrays in views

The options were compared by reading. Only the chosen ones were built, and none has been timed.

## Grouping sets

| Option | Verdict |
| --- | --- |
| A union of one aggregate for each set | It repeats the whole input, and a view would store each join below it once for each set. |
| Aggregate by all keys, and then roll up | Cheapest for a query, but wrong for distinct counts and percentiles, and a view's `min` would have to become retractable. |
| **Cross the rows with the sets' numbers, and group by the number too** | One aggregate, no new operator, and every function works. A row costs one update for each set. |

A grand total has a row even without input. A full join with the empty sets would store the result twice, under one hot key. So each empty set gets one
blank row, which every aggregate's filter leaves out.

The plan cache would have given a wrong answer. With `GROUPING SETS (a, a + 1)`, the select list's `a + $1` still binds, as a formula over the
other key. So no constants are lifted from such a query.

`now()` in a `FILTER` uses the same union: each such filter gets a copy of the rows under a `WHERE`, which already expires them.

## Percentiles

A query uses a window over the group. In a view that would change every row of the group at each event. Instead the group's values lie in an ordered side
table, and its row remembers the two values at the fraction, and how many lie before them. A batch of changes corrects that count by comparing, and then
walks at most as many steps as it has rows. The fraction is a prefix of each value, and not a field of the call. That costs a few bytes, but nothing
that compares two plans for a replacement can overlook it.

## Arrays

They use the same side table, and the row holds the whole array, up to 1 MB. Past that the group fails, but its values are still counted, so it
recovers when it shrinks. `(array_agg(x ORDER BY y))[1]`, the usual way to write "the last card", is bound to a `min`, and has no limit.

Rows have no order of arrival, yet users pair `array_agg(a)` with `array_agg(b)`. So several collections of one `SELECT` break ties by one hash of all their elements.
