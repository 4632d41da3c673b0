# Q35: `current_setting` fails in a branch that is never taken

**Found by** a tester of [Q32's fix](bug-Q32-session-values-in-streams.md). It is older than that fix.

**How it showed.** `current_setting('nope')` failed a query from inside a `CASE` branch that no row took. And `UPDATE … SET x = current_setting(column)` gave
`42883`, where a query gives `0A000`.

**Cause.** The gateway computes a session's calls once, before the statement runs, and passes their values as parameters. A parameter cannot carry an error.

**Not fixed.** No attempt was made. Both are errors that change nothing.

**Test.** The expected failure `sql/setting-fails-in-a-branch-never-taken.case`.
