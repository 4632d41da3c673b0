# Rights to read

**Problem.** A seller's dashboard must see a view of its own rows and nothing else. Plans, results and subscription feeds are shared among
all users of a gateway, and old epochs stay readable. So there are many ways around a check that is made only when a statement is bound.

**Today.** A new user reads nothing until it is granted. A plan carries the relations that its text names, and every run checks them against
the newest catalog. Nothing that is cached knows a user.

## What a new user may read

| option | against |
| --- | --- |
| Everything, as in 0.1.0 | A seller sees all sales between `CREATE USER` and a `REVOKE` that nobody expects to need. |
| Everything until the first `GRANT` | A `GRANT` would take rights away. |
| **Nothing, as in PostgreSQL** (built) | Scripts that create a reader need one more statement. |

Old users keep everything. The flag is in the `CREATE USER` record and not only in the catalog, since a node that replays 0.1.0's log must make the same users as one that opens its snapshot.
In PostgreSQL, revoking a table from a member of `pg_read_all_data` does nothing. Here that is every old user, so the `REVOKE` turns the role into single grants.

## The ways around

| way | answer |
| --- | --- |
| A pin or an open transaction from before a `REVOKE` | Rights come from the newest catalog. Such reads need no confirmed epoch, so a restricted user's get one anyway, or a gateway that is cut off would go on serving. |
| A pin from before a view was narrowed and then granted | Grants go by id, and move to the new id at a replacement. An id that is gone must have been granted in its own epoch too. |
| `SUBSCRIBE … AFTER` such a pin | Its names are checked in that epoch's catalog. |
| A view that is dropped, and a namesake | The grant went with the id. |
| `WHERE note::int = 1` on a view with a join | The optimiser pushed the cast below the join, and the error would quote a rival's note. A granted view is a barrier that only comparisons pass. |
| `WHERE amount = 999 AND id = 1 / 0` | A constant fails only when a row reaches it, which tells whether a hidden row exists. Constants that can fail do not pass either. |
| A view's own error, which names the failing row | A restricted user gets only its code. |

The optimiser's existing test for "cannot fail" was too kind for the barrier: it counts on timestamps and numerics never overflowing, and a query can choose constants that do.
The price is that a range such as `at > now() - interval '1 day'` on a granted plain view filters rows rather than narrowing the read.

Making every plain view a barrier would have been simpler, but would have changed the join order of existing queries.
