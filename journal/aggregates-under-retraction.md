# Aggregates under retraction, and their errors

**Problem.** When the input of an aggregate can change, rows are retracted as well as added. The result must still be what PostgreSQL would
compute from the rows that remain, including its digits and its errors. A running total is not enough for that.

**Today.** Each group keeps just enough to take any row back: the values behind `min`, `max` and `DISTINCT`, a count for each numeric scale,
an exact sum for floats, and the errors of its failing rows. Views created since release 0.1.0 keep the values of a large `min` or `max` in
[a hash trie](cheaper-joins.md).

## The choices

These choices were made for correctness and were not timed against their alternatives. `RandomViewsTest` checks them against a naive
evaluation at every epoch.

| problem | rejected | chosen |
| --- | --- | --- |
| min, max and DISTINCT need their values | a side table for all groups: a second probe and put for each buyer's one country | a set in the group's row up to 160 bytes, and then a side table with a summary in the row; min and max of rows that never go away keep one value |
| PostgreSQL gives a sum its terms' largest scale | keeping the largest ever seen, which is wrong once that term is retracted | a long and a scale; a group with mixed scales or an overflow becomes a `BigDecimal` with a count for each scale |
| 1e100 + 0.1 - 1e100 in doubles is 0 | a running double, which also depends on how rows were batched | an exact binary sum, rounded once when read. It allocates for each row, and can differ from PostgreSQL's sum in the last digits |
| 1.0 and 1.00 are one group, which must show as one of its rows | decoding the key, which drops trailing zeros | a hidden min of the key column, only for types whose keys lose their form |
| a row whose argument fails must fail its group until it is retracted | a list of errors in each group, which has no bound | a hidden min over the error texts, which spills like any other, and takes no bytes in a table without errors |

A row whose key or filter fails has no group, so it is counted as a `ViewError`. So is a failed row that another operator
or view reads. Changes are always decoded with all columns: with only those that today's readers need, a row could fail
when it came and not when it went, and the count would never return to zero.
