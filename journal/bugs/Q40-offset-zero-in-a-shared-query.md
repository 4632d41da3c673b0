# Q40: `OFFSET 0` in a `WITH` query that is used twice refused a view

**Found by** a tester, as a lead.

**How it showed.** A materialized view that used `SELECT id FROM (… ORDER BY score OFFSET 0) p LIMIT 3` twice got `0A000` about a
window function, although it had none.

**Cause.** In a view, `OFFSET 0` becomes a ranking that keeps all rows, and which is dropped if nothing reads its places. The uses of a `WITH`
query break their ties by all columns, and these included that place. So the view would have had to number all its input.

**Fix.** `Sorts.withoutAnyTies` leaves out the place of a ranking that keeps all rows, unless the query's outputs depend on it. That
also covers a `row_number()` that nothing reads.

**Test.** `offset-zero-in-shared-query.case`.

**Tried in vain.** Two ways were weighed, and not built. Without any ranking for `OFFSET 0`, conditions would pass it, which is what users write
it to prevent. Leaving out the unread places of other rankings too would change stored plans, whose replacements then need history.

**What is left.** `SharedRankings` does not know which columns are read above it, and still counts all. So rankings that it joins over such a
subquery may get the same error.
