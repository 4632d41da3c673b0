# N190: a `regclass` keeps an old name

**Found by** the fixer of the PostgreSQL source, while trying a tester's lead on keys of unusual types. Those of `citext` and composite types were right. **It is partly open.**

**How it shows.** The table that a key names is renamed, and the row is then updated. It is served under both names.

**Cause.** PostgreSQL stores an oid, and sends the object's present name. A rename changes that text, and no row.

**Why it is open.** An enum's labels are watched in the catalog, but only a scan of the table tells which objects it names. Refusing these types would bar every table with a `regconfig`. So only a key of such a type is refused, in new tables. Other columns keep an old name, and tables of 0.6.0 with such a key go on as they were.

**Test.** `PostgresServersTest.aKeyThatNamesObjectsIsRefused`, with a domain and an array. `regclass-column-keeps-an-old-name.py` is expected to fail.
