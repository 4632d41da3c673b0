# Transactions, rights, cursors and locks after their fixes

The tester of transactions, a model, ran commit 6c5ecd6ed as separate processes on four CPUs, for about 35 minutes.

## Finds

None takes a fault. Each script failed at least twice, and passed with `CONTROL=1`. The causes are read, and nothing ran on release 0.6.0.

| Bug | What happens | Cause |
| --- | --- | --- |
| N147 | A view's owner replaces it by one of a stub table. Another team's totals are lost without `history = 'discard'`, going back gives `55000`, and `CASCADE` passes. | Nothing refuses a replacement that gives a source up. `ChangeRules.mayLose` then finds none. |
| N140 | A transaction truncates a table after a `REVOKE` that was confirmed during its backfill. That erases a row written since. | `DdlCommit:44` confirms the claims only before the backfill. |
| N141 | A demoted administrator's commit makes a superuser 5 s later, if it has a large write. | Since 726b72b2d a demotion does not overlap the `Footprint`, and `Transactions.runIfPossible` replays steps without their actor. |
| N142 | After `SET ROLE`, cursors and pinned subscriptions show the rows of a role that `session_user` has lost. | `Authorizer.hasLostSince` looks only at the role that is set. |
| N144 | A bound portal reads its literals in a later time zone, and needs a later role's rights. | `Planning.boundWith` serves only the path. |
| N148 | A lone `SELECT` beside a swap by `DROP` and `RENAME` gives even the owner `42501`, within two swaps. | Its epoch is judged by a newer catalog that lacks the table, and it takes no later epoch. |
| N145 | A `FETCH` beside a suspended one gave 1025 and 1026, and the next 10003. | `Fetching.close` skips only when its portal closes. |
| N143 | A cursor's error quotes a row whose right was lost after `DECLARE`. | `Fetching` checks again, but the cursor keeps its first `Restriction`. |
| N146 | One user pushed her `DROP` out of the audit log in 91 s, with changes, refusals and failed logins. | `AuditLog.tryToEvict` evicts no failures while the largest author's changes are recent. |

## What held

- The 18 earlier scripts of N1, N2, N12, N31, N33, N34, N47 to N51, N89 and N99, and the three of N110 and N112. B34's still fails at its long burst, as the known issues say.
- [swaps.py](../../testing/known-bugs/hunts/history/swaps.py), seed 2: 882 swaps and 464 turns under a lock, through nine kills and cuts. No confirmed write was lost, and no turns overlapped. It exits with 1 for N148.
- [transactions-beside-grants.py](../../testing/known-bugs/hunts/transactions-beside-grants.py), seed 1: 98 transactions ended the same alone and beside grants.
- `history.py`, seed 14002: 29,434 requests through eight kills, pauses, cuts and rolling restarts, with the parts `roles`, `locks` and `cursors`. No answer was wrong. Its CPUs were 97% busy, and P3, P48, P54, P59, P73 and P129 missed their limits of time. Its first four sources now need `on_error = 'reject'`, without which seed 14001 stopped at a bad event.
- `transactions.py --known`, seed 140: 728 transactions. One got an internal error that looks like N111. One could not be compared: two sessions added columns to one source, which the script's stand-in in PostgreSQL cannot repeat.
- About 140 statements over stopped sources and failing views quoted no hidden value.
- Seven other ways to drop another team's totals with `CASCADE` or as the schema's owner were refused, and so were two discards.
- Reads in bursts of 30,000 to 270,000 rows were all answered, and right. After twelve cancelled replacements the next transaction ran.

## Leads left

- A burst delayed transactions on unrelated tables by up to 1.6 s, as the manual allows.
- A portal that is suspended at a row limit goes on after a `REVOKE`, as in PostgreSQL. The manual says that cursors end.
- A lone write that waits for a large one is probably not judged again either.
- Readers of a view over a stopped source get "cannot connect now while reading a view", but its subscribers get the whole text.
- A replacement with `WHERE false` probably loses totals as N147 does.
- Not tried: a dead lock holder's large write, locks on a full disk, masking over PostgreSQL's tables, and N52's sinks.
