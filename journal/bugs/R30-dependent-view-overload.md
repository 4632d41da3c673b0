# R30: a view called another overload than its own query

**Found by** the review of 5b9c50d9.

**How it showed.** After its input's column had become a `bigint`, a view called `f(numeric)` and its query `f(bigint)`.

**Cause.** A text that is bound again saw only the functions that it had called, so that no later one would capture a call.

**Fix.** That now holds for calls whose arguments have the types that they had. Any other call chooses among all functions. The old text is bound once more to find the former.
Showing only the functions that existed at the definition would need a record of them, and would still differ from the query if `f(bigint)` was made for the wider column.

**Test.** `function-of-a-wider-column.case`, for replacements and for `ALTER COLUMN`.
