# H5: costly statements ignored their timeout, and blocked other sessions

**Found by** the review of release 0.2.0.

**How it showed.** A count over 5,000 square roots of huge numbers held an event loop for minutes, so its timeout never fired. The same
rows held the workers' scan threads, 5,000 constant powers held all planners, and the replacement of a view with 150 joins stopped every
query of its gateway. The queries of ended subscriptions ran on.

**Cause.** A turn counts rows, and nothing could stop a batch. Replacements were planned on the loop that confirms epochs.

**Fix.** Functions ask the thread's `WorkLimit` before each step and between costly rows, and patterns do so within a long text. Views
have no such limit. Every operator can be called again after an interruption, and loses nothing.

- A query whose step takes 50 ms moves to a thread of its own (`CostlyCursor`), which stops when the statement ends.
- A page of a scan that takes 200 ms of CPU time is read again a few rows at a time, and ends early. A worker thus needs no word of a cancel.
- Planning stops when all sessions that waited for it have given up, and so does the work of a cancelled write. `Planners` adds a thread
  for each task that spends long on expressions.
- Replacements are planned on a thread of their own, and stop on a cancel.

The feed of an ended subscription had been closed by an earlier change, but noticed that only between two steps.

**Test.** `InterruptedQueriesTest` interrupts queries at each of their checks. `CostlyStatementsTest` has queries, writes, subscriptions and
planning, and `FollowedTest` the planning of a feed. The replacement has only its reproduction, since no work takes time in the simulation.

**Tried in vain.** On paper: running a costly query again from its start, which fails once it has sent rows; and folding only cheap constants,
which would change stored plans. A budget that read the CPU time only at its second check let two costly rows through.

**Cost.** A look at the clock for each row of the functions that have no loop of their own; the speed was not measured. A page of a query whose
result depends on where pages end, such as `array_agg`, cannot end early, and now fails with `54000` after 5 s of CPU time. So do the
arguments of a session's function after 1 s, and the constants of a subscribed query after 2 s. A request for a page has one more field. One call on one huge number still cannot be stopped, and
takes up to about a second.

**A regression.** A tester of this fix found that `percentile_cont` over intervals lost groups and gave NULL. It computes a sum in the middle of a
window's output, where an interruption dropped the rows so far. That sum now runs without the limit, and `InterruptedQueriesTest` has the query.
