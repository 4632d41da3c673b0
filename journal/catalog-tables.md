# A catalog that the ordinary planner reads

**Problem.** psql's `\d`, JDBC's metadata and SQLAlchemy's reflection all failed with `0A000`. Their queries of PostgreSQL's system catalog
are long, change with each release, and use a corner of PostgreSQL that nothing else here needed: `regclass`, `OPERATOR(pg_catalog.~)`,
`array_agg … ORDER BY`, functions that return rows in a select list, and zero-based `int2vector`. asyncpg cannot even bind an array of
integers without first running a doubly recursive query on `pg_type`.

**Today.** `pg_catalog` and `information_schema` are tables and views made from the definitions of the epoch being read. The ordinary
planner runs clients' queries on them, and no query is recognised by its text.

## Options

| option | why not, or why |
| --- | --- |
| Recognise known query texts | Breaks with each client release, and helps no other tool. |
| Embed a second SQL engine for the catalog | A second dialect to keep in step, and no joins with real tables or pins. |
| Tables made from the epoch's definitions, and the missing SQL added to the binder | Chosen. Only this was built. |

**How it stays small.**
- The tables are two text files of columns and defaults. `information_schema` is plain views.
- A plan lasts for one catalog version. So `pg_get_indexdef(oid)` and `::regclass` bind to a look-up in two constant arrays,
  and no function needs the catalog at run time. As subqueries they would have been refused in an outer join's `ON`, where
  pgjdbc puts one. The look-up is linear: 44 ms for 11,000 rows against 1,000 names.
- `oid` and its relatives are integers with a mark in the unused precision. A new kind of type would have touched every
  codec and kernel. The mark must reach the wire, because asyncpg looks up any array type but `oid[]` and `text[]`, and would
  do so for the parameter of that very look-up.
- `unnest` is a join with the numbers 1 to 64, and recursion is written out for one step and a check. Both fail past their
  limit, and both forms are used only in queries of the catalog, where the limits never bind. Other queries have [a general `unnest`](nested-events.md#unnesting).
- `array_agg`, `string_agg` and `~` are useful anywhere, so they are real: one accumulator that sorts by a key in front of
  each element, and RE2, whose time is linear.

**How it is checked.** The same `\d` commands, `information_schema` queries and `DatabaseMetaData` calls run against PostgreSQL 15,
and the text is compared. 27 of the first 28 cases passed at once. What I had not foreseen was outside the catalog: SQLAlchemy
calls `current_setting` in the middle of a join, and psycopg wraps its type look-up in a savepoint.

**A slip.** To let asyncpg look up a type after a write, I first allowed reads of all system tables there. That broke the test of an
intended rule, so only the catalog is exempt.
