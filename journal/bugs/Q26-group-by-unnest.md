# Q26: GROUP BY unnest repeated each group

**Found by** a tester of plain SQL.

**How it showed.** `SELECT unnest(ARRAY[…]), sum(x) … GROUP BY unnest(ARRAY[…])` gave each group once for each element.

**Cause.** The plan cache made different parameters of the two arrays. Other such mismatches fail to bind, so that the text runs
as written, but a call without columns binds as one more expansion.

**Fix.** A text in which `GROUP BY`, `ORDER BY` or `DISTINCT ON` calls a function that returns rows keeps its constants.

**Test.** `expanding-rows.case`.

**Cost.** Such texts share no plan.
