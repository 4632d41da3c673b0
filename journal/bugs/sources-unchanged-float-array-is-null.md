# An update that leaves a large array of floats alone makes it NULL

**Found by** a tester of the connectors, as a lead.

**How it showed.** With Debezium 3.7.1 over PostgreSQL 15, an update of the price turned a `float8[]` of 730 elements into NULL.

**Cause.** Debezium sends no placeholder there. Its event has `"booked": null`, as for an update that sets the column to NULL.

**Fix.** None is possible in a reader, and the row is what the topic says. The manual names the remedy, `REPLICA IDENTITY FULL`.

**Test.** None. The events were read back from the topic of a real connector.
