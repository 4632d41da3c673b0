# Functions in SQL

**Problem.** One scoring formula should serve views and queries. But a view takes a row back by computing it again, so a function that changes under a view corrupts it.

| Option | Verdict, by reading |
| --- | --- |
| Refuse to replace a function that a view calls | Safe, but then a formula can only change by dropping the totals. |
| A view keeps the body that it was created with | The view no longer equals its own query, and its next replacement changes it in silence. |
| **A function is an entry of the catalog, like a plain view** | Dependencies, `CASCADE`, transactions, backups and the atomic replacement of all callers already exist. State is kept wherever the new plan allows. |

Its name in the catalog is its signature, so overloads do not collide. Calls are written out while binding, and cost nothing when rows are computed.
A definition that is bound again sees only the functions that it called at first, so a later overload cannot change what it means.

Bodies with subqueries are refused. They would need the caller's rights checked through the function, and a view over a join says the same.
