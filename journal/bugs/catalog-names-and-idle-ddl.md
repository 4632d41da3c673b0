# Names that hid system relations, and DDL that was confirmed and did nothing

**Found by** testers, as leads without a reproduction.

**How it showed.** `RENAME TO "tidemark.x"` left a table that could not be dropped, `"pg_catalog.pg_class"` hid the real one, and
a table `pg_index` broke `pg_indexes`. `DROP INDEX IF EXISTS t_pkey` and a grant on `tidemark.sessions` did nothing. `NOT NULL
DEFAULT NULL::timestamp` stored nulls.

**Cause.** Only `CREATE` of a table, source or view checked its name, the catalog's views named their tables without a schema, and
only a literal default was checked.

**Fix.** All new names are checked, and a relation that already has such a name can be dropped or renamed. The catalog's views
name their schema. A table `pg_class` still hid the catalog's from tools that leave the schema out, so such names are refused too. The other three statements are refused.

**Test.** `names-and-idle-ddl.case`.
