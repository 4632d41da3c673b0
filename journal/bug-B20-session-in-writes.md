# B20: writes could not read their session, and a key's name is dropped

**Found by** a tester of plain SQL.

**How it showed.** `current_user`, `current_setting` and `version` "did not exist" in `INSERT`, `UPDATE` and `DELETE`. The name in
`CONSTRAINT name PRIMARY KEY` is accepted and not kept.

**Cause.** Only queries had such calls turned into parameters. A table has no field for its key's name.

**Fix.** Writes get those parameters too, anew for each attempt. The key's name is not fixed.

**Test.** `sql-session-values-in-writes.case`.
