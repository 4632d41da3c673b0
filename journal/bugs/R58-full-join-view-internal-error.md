# R58: a view that ended in a full join got an internal error

**Found by** a tester of the views.

**How it showed.** `CREATE MATERIALIZED VIEW v AS SELECT * FROM a FULL JOIN b ON …` gave `XX000`.

**Cause.** `IdentifyingColumns` looks for the columns that always carry a key. After a full join none does, until a `coalesce` joins the two sides.
Only a projection dropped such a key, and these plans had none. A branch of a union had the same mistake.

**Fix.** Both places that turn a key into columns take only complete keys. No graph that compiled before changes.

**Test.** `full-join-view-shows-all-columns.case`.

**Cost.** None.
