# N200: a fetched value that did not fit hung its source

**Found by** the tester of this round's fixes of the PostgreSQL source.

**How it showed.** A row's key changed, and its large value was too long or had two dimensions when it was fetched. The source showed `running`, and served its old rows for good.

**Cause.** The refusal was thrown inside an open `COPY`. The reader then asked the catalog for the cause on that connection, and the driver waited for the copy's end.

**Fix.** The copy, of one row at most, is read to its end first. A table's own copy can throw too, but its connection is only closed then.

**Test.** `PostgresServersTest.aFetchedValueThatDoesNotFitStopsTheSource`.
