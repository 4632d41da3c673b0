# pg_dump, dbt and migration tools

## pg_dump

Its 60 queries were taken from a PostgreSQL's log. None is recognised by its text. What they needed:

| Need | Choice |
| --- | --- |
| It looks objects up under fixed ids, such as 1259 for `pg_class`. | The catalog's tables have PostgreSQL's ids, and a `tableoid` that `*` leaves out. |
| It would dump the system tables as a user's. | They form a built-in extension. Naming their schema `pg_…` would have broken every query of them. |
| It fails on an owner that `pg_roles` lacks. | A user sees the owners of what it sees. `pg_get_userbyid` already named them. |
| It reads views under an empty path. | `CurrentText` writes a stored text for any path, with renames, and without columns that came later. `SHOW CREATE` shares it. |
| It orders refreshes with `WITH RECURSIVE`. | The steps are written out, as many as the longest chain of views. The limit of 1,000 tables in a statement bounds that chain at 18. |
| A view may select columns by a grouped key. | Any view with `GROUP` in its text depends on its tables' keys. Too many dependencies only move it later in the dump. |
| Strictness is only in a function's text. | The dumped body is a `CASE` that does the same. |

## dbt

The adapter extends dbt's `SQLAdapter`, since the tests cannot install dbt-postgres. It would have had to replace that one's materializations anyway: they swap names and drop with `CASCADE`, and our views follow a rename.

Views need no bookkeeping, since `CREATE OR REPLACE` does nothing for the same text. Sources and sinks have no such statement. A hash of the model in a comment was rejected: it would cover passwords, miss changes made by hand, and take the place of `persist_docs`. Instead the adapter creates the model under another name in a transaction that it rolls back, and compares the two `SHOW CREATE`s. It then tries `ALTER`s in a transaction, and commits only if that gives the wanted text. So a mistake in its small parser ends in a refusal.

`--empty` would have replaced live views by ones over no rows, and is refused.

## Migrations

Liquibase worked at once. Flyway needed [advisory locks](advisory-locks.md), and adds its key in a statement of its own. A key decides how rows are encoded, so that statement amends the pending `CREATE TABLE`. A baseline inserts a row between the two, and is refused. TypeORM needed a subquery in an outer join's `ON`, and still needs its table made by hand, for lack of `SERIAL`.

## A sink's key

Operators know one unique key each. Teaching them unions and grouping sets would have changed how views compile, and so what a replacement can keep. `KeyProof` runs only when a sink's key is in doubt, and changes no graph.

Two refusals turned out to be right. `FULL JOIN … USING` gives two rows for a key that is NULL on both sides. `ROLLUP` without `grouping()` gives a NULL group and a total with one key. Both pass once the key cannot be NULL. Ungrouped rows of `HOP` stay refused, since an infinite time has the same start in all its windows.
