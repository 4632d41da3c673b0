# N190: a `regclass` keeps an old name

**Found by** the fixer of the PostgreSQL source, while trying a tester's lead on keys of unusual types. Those of `citext` and composite types were right. **It is open.**

**How it shows.** The table that a key names is renamed, and the row is then updated. It is served under both names.

**Cause.** PostgreSQL stores an oid, and sends the object's present name. A rename changes that text, and no row.

**Why it is open.** An enum's labels are watched in the catalog, but only a scan of the table tells which objects it names. Refusing these types would bar every table with a `regconfig`. Neither was built.

**Test.** `renamed-object-doubles-a-regclass-key.py` is expected to fail.
