# Q35: `current_setting` fails in a branch that is never taken

**Found by** a tester of [Q32's fix](Q32-session-values-in-streams.md). It is older than that fix.

**How it showed.** `current_setting('nope')` failed a query from inside a `CASE` branch that no row took. And `UPDATE … SET x = current_setting(column)` gave
`42883`, where a query gives `0A000`.

**Cause.** The gateway computes a session's calls once, before the statement runs, and passes their values as parameters. A parameter cannot carry an error.

**Fix.** The parameter is NULL for an unknown name, and the call becomes a `coalesce` of it and the error, which only a row that gets there raises.
Writes refuse a call for each row as queries do.

**Test.** `sql-setting-in-a-branch-never-taken.case`, and `TimeZonesTest` for the branch that is taken.
