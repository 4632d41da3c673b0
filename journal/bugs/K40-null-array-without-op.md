# K40: an unchanged array became NULL in flattened events without `__op`

**Found by** a model that reviewed release 0.4.0, whose guarantees had this as a condition.

**How it showed.** Debezium's `null` for an unchanged large `numeric[]` was stored.

**Cause.** Only `__op` made a row an update, and Debezium does not add that unless told to.

**Fix.** A row that shows that it is Debezium's, and not what it is, may be an update. The header `__debezium.context.connectorName` shows that, and so do fields such as `__deleted` and `__lsn`.

**Test.** `flattened-null-array-without-op.case`.

**Cost.** Such a source also stops at an insert with a NULL array, until `op` is added or `on_null_array` is set.

**What is left.** [Three pairs](../ambiguous-values.md) give the same bytes, and one of each pair is ordinary input. Doubting only an array that was large would need the size of the origin's whole row,
since PostgreSQL moves even small values out of a wide one. `testing/known-bugs/sources/unchanged-array-in-a-column-of-another-type.case` shows it.
