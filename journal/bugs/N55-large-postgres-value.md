# N55: one large value in PostgreSQL ended node after node

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** A value of 400 MB in a published table, even one that was not followed, ended the reader's node, and then each that took over.

**Cause.** The driver allocates what a message announces, and a node exits when its heap is full.

**Fix.** `Wire` lies between the driver and its decrypted stream, and passes on only the beginning of a row that is too long. That names the table, so the source stops only if it follows it. The driver has no setting for this. Wrapping its sockets would have needed a forwarding `SSLSocket`, so two of its fields are reached by reflection, which every test of the source exercises.

A row that was fetched for a changed key then hung the reader ([N200](N200-fetched-value-hangs-the-reader.md)), and the limit was too high for small heaps ([N204](N204-row-within-the-limit.md)).

**Test.** `PostgresServersTest.aVeryLongRowStopsTheSourceOnlyIfItsTableIsFollowed`, for the stream and a copy.

**Cost.** Each byte from the server is copied once more.
