# Teams: one authorizer, PostgreSQL's lists, and a path in the plan's key

## The problem

Whoever could create a view or insert one row was an administrator, and there was one schema. Reads were checked in the gateway's `Restriction`, changes by one line in `Principal`, and the catalog's functions had a third copy of the rule.

## Where privileges are stored

| Option | Why not |
| --- | --- |
| One map from grantee to relations for each privilege, like the one for `SELECT` | It cannot say that an owner has revoked its own rights, nor in which order `\dp` lists grantees. |
| A list in each relation's header | A `GRANT` would change the relation, so it would conflict with a replacement that is building, and be lost at the switch. |
| **PostgreSQL's ordered list for each object, beside the relations, by id** | Chosen. Relations, schemas, the database and default privileges share one type, `Acl`. |

The old map stays, and counts beside the lists. Migrating it would have gained one look-up, but the frozen code that replays old logs writes it, and backups and pinned catalogs hold it. All new fields read as empty, and empty means the old behaviour, so nothing is migrated.

## Who decides

`Authorizer` has two inputs. A query or write gives `Needs`, which are worked out once for each plan. DDL is judged whole by `ChangeRules`, at the gateway and each time that the leader applies it: when it arrives, and again when its build ends. Each step of a transaction carries its own actor, since migrations say `SET LOCAL ROLE`. Neither switch has a default. A transaction's writes note the privileges that they used, and these are checked against a confirmed catalog at the commit.

## Where PostgreSQL is not enough

- **A materialized view goes on copying after a `REVOKE`,** where PostgreSQL's would only grow stale. Refusing the `REVOKE` would let the reader hold the owner hostage. Suspending the view would lose totals that Kafka cannot give again. So the view runs on, and each read checks its owner's rights, as for a plain view. A sink has no read to check, so it is paused.
- **A plain view that is replaced feeds the materialized views above it at once.** PostgreSQL checks nothing when a view is created, so one could have pointed one's own view at another team's table, and let a sink above send the rows. Such a replacement needs the rights up front.
- **A materialized view over another's plain view** gets the barrier that queries have, or its `WHERE` could fail on hidden rows.
- **A subscription is bound again for each catalog,** but its rights are checked by the names that it began with. With a path, a new table earlier on it could have taken a name over unchecked. Its names are now fixed to their schemas.

## The plan cache

Plans go by time zone and by the path after `$user`, missing schemas and missing `USAGE` are resolved, and not by role: thousands of sellers share one plan. Only DDL is bound for its user. The first design found "permission denied for schema" after a failed bind by walking the parse tree. The random scripts showed 14 statements in 1,000 with PostgreSQL's other error, because its order is that of binding. Now a shared plan that fails is bound again for its user, and the binder checks as it goes.

A stored text keeps its path, and its inputs by id, so `SET SCHEMA`, renames and new namesakes change no meaning.

## The judge

`TeamsTest` runs one written script and random ones against PostgreSQL 15. What the random ones found:

| Difference | What became of it |
| --- | --- |
| `CREATE TABLE` with a key needs `USAGE` as well as `CREATE` | Followed. |
| A `REVOKE` by somebody who holds only `DELETE` fails instead of warning | Followed. |
| An ignored `GRANT` writes the default list out | Not followed. Both mean the same. |
| `pg_write_all_data` is ignored for `UPDATE` if the role has `INSERT` directly | Not followed. |
| A session keeps `SET ROLE`, and a cached path, after its membership is revoked | Not followed: here a lost right counts at once. |
| `SET SCHEMA` fails if the key's name is taken there | Not followed. |

I guessed that `DROP USER` could simply refuse as PostgreSQL's does. The tests of release 0.5.0 drop users who still have `CONNECT`, `USAGE` and `SELECT`, as its manual allowed. So `DROP USER` revokes what that release could grant, and `DROP ROLE` refuses for anything. Another old test showed worse: a demoted administrator could still drop the tables that it had made, since it now owned them. With the word `USER`, those in `public` go to `tidemark`.

## What a point query pays

One node, 32 `pgbench` connections with a prepared look-up, the node's CPU time per query, old and new in turn on a busy machine:

| User | Before, µs | First version, µs |
| --- | --- | --- |
| `tidemark` | 11.2, 11.1, 10.1, 11.4, 10.9 | 10.6, 9.9, 9.3, 10.0, 11.4 |
| With a grant | 11.9, 10.9, 10.6, 11.4, 10.7 | 13.5, 10.7, 11.2, 12.0, 12.4 |

I had guessed that the check would cost 50 ns, and the second row said otherwise. Timed alone in one thread, the plan's look-up and the two checks of a short query took:

| User | Before, ns | First version, ns | With `LastVerdict`, ns |
| --- | --- | --- | --- |
| `tidemark` | 6 to 70 | 64 to 104 | 22 to 27 |
| With a grant, the only user | 180 to 240 | 880 to 1,230 | 55 to 59 |
| With a grant, one of 1,000 | 13,700 to 14,500 | 890 to 920 | 38 to 48 |

`LastVerdict` keeps one verdict for each event loop. Where users or texts alternate it misses, and a query then pays up to the middle column. That is more than before only while a cluster has under about 50 users, since the old code searched the list of users, and the new one has an index.

So `Verdicts` took its place, which keeps the verdicts of all users and plans until the catalog changes. One node on two CPUs was asked three texts by 16 connections. These are its CPU times per query, in µs:

| Users | Run | 0.5.0 | With `Verdicts` |
| --- | --- | --- | --- |
| Eight, with grants | In turn | 11.2, 12.4, 14.1, 12.7, 16.8 | 12.5, 11.3, 16.3, 13.0, 16.1 |
| `tidemark` | In turn | 10.4, 11.5, 12.0, 14.8, 14.8 | 10.5, 13.6, 14.9, 16.3, 15.4 |
| Eight, with grants | At once | 10.1, 13.6, 12.6, 13.3, 12.9, 10.4 | 9.8, 12.5, 13.5, 13.2, 13.2, 9.9 |
| `tidemark` | At once | 14.1, 12.7, 10.8, 12.0, 11.0, 12.7 | 13.0, 13.3, 11.3, 12.4, 10.7, 12.7 |

In turn, the new code looked up to 1.5 µs worse, but it always ran second while the machine's load rose. Run at once on the same CPUs, so that both meet the same noise, the means are 12.1 against 12.0, and 12.2 against 12.2. The gain of `Verdicts` alone was not timed.
