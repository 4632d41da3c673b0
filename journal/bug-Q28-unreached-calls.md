# Q28: what a query never reaches was computed

**Found by** a tester of plain SQL.

**How it showed.** `release_epoch` and `set_config` ran behind an `AND` that was false. A `LATERAL` subquery fails on rows that
`WHERE` excludes, and `CASE` does not guard a subquery with a join.

**Cause.** The session made all calls before the query ran. `LateralJoins` does not defer errors, and `Deferral` leaves out a join's
right side.

**Fix.** Each call comes with the condition under which `AND`, `OR` and `coalesce` reach it, and is made only if that holds. The two
kinds of subquery are not fixed. Deferring their errors would change the plans of stored views, which must keep their state through
a replacement.

**Test.** `sql-unreached-session-calls.case`.
