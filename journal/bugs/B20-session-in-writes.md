# B20: writes could not read their session, and a key's name was dropped

**Found by** a tester of plain SQL.

**How it showed.** `current_user`, `current_setting` and `version` "did not exist" in `INSERT`, `UPDATE` and `DELETE`. The name in
`CONSTRAINT name PRIMARY KEY` was accepted and not kept.

**Cause.** Only queries had such calls turned into parameters. A table had no field for its key's name.

**Fix.** Writes get those parameters too, anew for each attempt. A table stores its key's name, which is decided before the statement is logged.
It is absent in older tables, whose key goes on following the table's name.

**Test.** `sql-session-values-in-writes.case`, `sql-names-of-keys.case`.

**Cost.** A stored table has one more field.
