# V21: a view failed for rows that its query never reaches

**Found by** a tester of views.

**How it showed.** `ts > now() - INTERVAL '5 minutes' AND amount / quantity > 100` failed for ever on an old event. `amount >
total / sold` failed for a group that joined no row.

**Cause.** `TimeFilter` computes all terms when a row comes, and `MovingBound` computes each side's value before the sides meet.

**Fix.** Both now catch such errors as values. `TimedErrors` gives a failing row a second copy, which passes the filter just while
the query would reach the error, also through `OR`, `NOT` and `CASE`. A moving bound gets a join of the two sides' keys and
errors, which fails for just the pairs that the query fails for. Only views of layout 2 do so. Stored views keep their rules, and
so take back each row as they got it.

**Test.** `UnreachedErrorsTest`.

**Tried in vain.** Making such a comparison a plain join was ruled out, since each new average would then pair all rows again.

**Cost.** Such terms are computed two or three times. A comparison that can fail also stores a count for each key. Views without
them compile as before.
