# N25: a table was followed although another had taken its name

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** After an online migration by two renames, the old table was followed in silence, and a sold item showed.

**Cause.** The stream goes by oids, and nothing compared the name.

**Fix.** Each review and each copy stops if the table has another name and its old one leads to other rows ([N202](N202-view-under-a-renamed-table.md)). That costs a query only while it is renamed. A plain rename is still followed: its rows are right, and a stop would have no way on.

**Test.** `PostgresMigrationsTest.aTableThatTakesTheNameStopsTheSource`, for tables and for schemas.
