# Testing roles, schemas and rights

A model that had not written the code read it for counter-examples, and then ran about 200 statements as one team's ordinary user on a cluster of its own, with a Kafka broker.

## What broke

| Find | Cause | Fix and test |
| --- | --- | --- |
| While `b.planted` did not exist, team b's `SELECT` and `INSERT` on it reached another team's `public."b.planted"`. A view of `pub` and `"a.pub"` showed the second table's rows twice. | Releases up to 0.5.0 did not tell `a.b` from `"a.b"`, and the fallback for their stored texts applied to every statement, and before later schemas of the path. | Only a stored text falls back, and only after all exact meanings. `teams.txt` |
| A sink that a `REVOKE` had paused sent rows that were written after it. Its owner replaced the view by one over its own table, and resumed. | `RESUME` judged the present version, but the backlog is that of all versions. | The sink remembers its first forbidden version. After a replacement, resuming takes `pg_read_all_data`. `TeamRightsTest` |
| `CREATE ROLE x PASSWORD '…'`, as the manual of 0.5.0 allows, succeeded and made a user who could not log in. | It followed PostgreSQL. | A password implies `LOGIN`. `TeamRightsTest` |
| `wait_for_offset('public.orders', …)` gave `42P01`, so a source behind a namesake on the path had no name. | Names were looked up only as they are shown. | `TeamRightsTest` |

Refusing the replacement would have been simpler than marking the sink, but would let a reader's dead sink hold another team's view hostage. Deleting the backlog would lose changes that an administrator may want sent.

One stays open as R120: `a.b` and `public."a.b"` cannot both exist, so whoever may create in `public` can take a name from another schema.

## The other breaks of 0.5.0's manual

`CREATE ROLE` without a password cannot log in, which is what makes a group. `DROP ROLE` refuses while the role holds anything, and says what to do. `ALTER ROLE … NOSUPERUSER` leaves it what it has created since. Users gain from each: PostgreSQL's scripts mean the same, and `USER`, which all of that manual's examples use, keeps the old meaning.

## What held

- `role` and `session_authorization` as parameters of the login and through `set_config`.
- Failing conditions over a view that hides rows, in joins, lateral and scalar subqueries, and materialized views.
- One's own plain view over another's table, through queries, `EXPLAIN`, `INSERT`, `WITH` and materialized views. Subqueries in defaults, functions and `LIMIT`.
- Writes without `SELECT`: conditions, `ON CONFLICT`, and the texts of their errors.
- DDL on another's relations, also as the second statement of a transaction.
- Two sources of one name: their offsets, counts and rejected events, through `SET SCHEMA` and `DROP SCHEMA`. Rejected events keep their old name, as the manual says.
- Swapping two tables' schemas under a view, and its `SHOW CREATE`.
- Users, grants and views with dotted names from each of 0.1.0 to 0.5.0, after an upgrade, and two schemas with one name through a backup and a restore.

## Read, but not run

Subscriptions, pins, the short path's memo, archives' options and the audit log's eviction. Nothing was tried under a kill or a change of leader, with credentials, or with a continuous backup.
