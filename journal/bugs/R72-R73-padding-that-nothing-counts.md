# R72 and R73: the padding of char(n) stalled a gateway, and killed a node

**Found by** a tester of the clients.

**How it showed.** One binary row with an array of 600,000 `char(2000)` held up a gateway's other sessions for 35 s (R72). One subscriber to a table of wide `char(n)` columns killed its node (R73).

**Cause.** Values are stored without padding, and all limits went by the stored size. Only text had a limit as it was sent, and only for each value. A subscription kept the messages of each chunk,
in every format, for other subscribers.

**Fix.** A row as it is sent may take as much as one query, in either format. A chunk keeps messages only as far as it has paid for them, which also bounds subscribers in many zones.
It is encoded in parts, between which the client's socket must have room. A shared result of a query keeps no message larger than its charge either.

**Test.** `PaddedRowsTest`.

**Cost.** Each subscriber encodes heavily padded rows for itself.

## With several clients

**Found by** a tester of that fix. 40 sessions each asked for one row of 38 MB. A point query waited 14 s, 15 of them got `XX000` for lack of direct memory, and 15 connections ended without an error.

**Cause.** A row was encoded on the event loop, and charged only afterwards. The short path had encoded it once before, only to find that it overflowed its buffer.

**Fix.** `RowSize` estimates each row first. One of over 160 kB is charged to its session, or refused with `53000`, and then encoded on a thread for costly queries. That holds for results, `COPY` and subscriptions.
A turn on the loop also ends after half a megabyte of narrower rows.

**Test.** The gateway's `WideRowsTest`. Before the fix, its connection ended in the middle of a row.

**Cost.** Each row's values are looked at twice, and a wide row changes threads twice. Neither was measured.

A tester of that change found that idle subscribers kept paying for their widest row, until nobody could log in. They now give it back (`anIdleSubscriberPaysNoLongerForARowThatItHasRead`).
