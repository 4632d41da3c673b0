# One judge of a transaction's rights

A transaction's DDL waits in the gateway until the commit. Later statements are bound to the epoch's catalog with that DDL, in which new relations have provisional ids. Rights must go by the newest catalog, which lacks them. Release 0.6.0 judged on the first and checked some things again on the second, and [testers found six that it missed](bugs/N47-ddl-keeps-lost-rights.md).

| Option | Verdict |
| --- | --- |
| Add the missing checks | The next right would be missed too. |
| Give `40001` if any right has changed since the epoch | Each `GRANT` in the cluster would fail all open migrations. |
| Bind later statements to the newest catalog | Their names and rows would be of different epochs. |
| **Run the steps again on the newest catalog, and judge there** | Chosen. It is what the commit does, with the same class, `StepRunner`. |

Others may have taken the provisional ids meanwhile, so the `Authorizer` has a map from a statement's ids to its own. A step that is no longer allowed or possible fails the next statement, with the error that the commit would give. `SET`, `COMMIT` and `ROLLBACK` do not need the steps.

At the commit, each write is judged in its place among the steps, since a later step may drop its table or revoke its right.

## What it costs

Running the steps takes as long as it first did. That happens only if roles, grants, schemas, or a relation's name or owner have changed, or a relation has gone. A new table or a source's new files do not count. The built-in user's statements need no judge unless they read others' views. Nothing was added to a point query.
