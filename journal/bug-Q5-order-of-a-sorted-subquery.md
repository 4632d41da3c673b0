# Q5: a sorted subquery's order is dropped

**Found by.** The review of release 0.2.0, by a model that read the code and tried what it found.

**How it showed.** In a view, a correlated subquery or a `WITH` used twice, `LIMIT`, `row_number() OVER ()`, `DISTINCT ON` and `array_agg`
ignore the order of their input.

**Cause.** `Sorts` breaks ties by value, and not by position.

**Fix.** Only for `LIMIT` in a query, by the fix of [Q31](bug-Q31-subquery-changes-a-limit.md).

**Test.** `limit-over-sorted-subquery.case`.

**What is left.** The other forms, and the first element of an array (Q25). Keys that are added to a ranking must still fit those that views
have stored.
