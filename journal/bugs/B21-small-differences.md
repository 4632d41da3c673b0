# B21: six small differences from PostgreSQL

**Found by** a tester of plain SQL.

**How it showed.** `to_regclass` and `to_regtype` missed valid names, and `indkey`'s bounds were off by one. `#-` failed on `[]`,
`jsonb_to_record` kept a JSON null in an array, and a grouped `bigint` constant gave `XX000`. `RENAME TO` changed the key's name.

**Cause.** Names were looked up in a list of spellings. Only subscripts knew that a key starts at 0. A subquery's placeholder had
its number as an argument, which grouping replaced. A key's name was not stored.

**Fix.** `ObjectNames` parses the names. The bounds follow the subscripts, the two JSON functions [have new
forms](Q10-three-functions.md), and the number is part of the placeholder's name. A new table [stores its key's name](B20-session-in-writes.md), and `ON CONSTRAINT`
still accepts the name that follows the table's.

`ObjectNames` at first kept any number of parts, so that a long name ran a node out of memory. It now stops after three.

**Test.** `sql-names-of-keys.case`, `sql-forms-beside-the-catalog.case`, `sql-names-as-written.case`, `sql-names-of-objects.case`, `agreeing.sql`.
