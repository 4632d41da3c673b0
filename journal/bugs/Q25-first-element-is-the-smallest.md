# Q25: the first element of an array was its smallest

**Found by** a tester of plain SQL.

**How it showed.** `(SELECT jsonb_array_elements_text(images) LIMIT 1)` gave the smallest element. So did `DISTINCT ON` and
`row_number() OVER ()`, also over `VALUES` and `UNION ALL`.

**Cause.** As in [Q5](Q5-order-of-a-sorted-subquery.md), ties were broken by value and not by position.

**Fix.** `InputOrder` adds the element's position to the keys, after the primary key of the row that has the array. `VALUES` and `UNION ALL` get
a column with the position where an operator needs one.

**Test.** `sql-order-of-elements.case`.

**Cost.** As for Q5.
