# R72 and R73: the padding of char(n) stalled a gateway, and killed a node

**Found by** a tester of the clients.

**How it showed.** One binary row with an array of 600,000 `char(2000)` held up a gateway's other sessions for 35 s (R72). One subscriber to a table of wide `char(n)` columns killed its node (R73).

**Cause.** Values are stored without padding, and all limits went by the stored size. Only text had a limit as it was sent, and only for each value. A subscription kept the messages of each chunk,
in every format, for other subscribers.

**Fix.** A row as it is sent may take as much as one query, in either format. A chunk keeps messages only as far as it has paid for them, which also bounds subscribers in many zones.
It is encoded in parts, between which the client's socket must have room. A shared result of a query keeps no message larger than its charge either.

**Test.** `PaddedRowsTest`.

**Cost.** Each subscriber encodes heavily padded rows for itself.
