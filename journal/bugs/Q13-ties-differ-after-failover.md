# Q13: a pin gave other rows after a failover, where rows tied under `LIMIT`

**Found by** the review of 14958fd2.

**How it showed.** A stream then deleted rows that its client never had.

**Cause.** A sort kept whichever tied rows came first. Scans arrive in groups by leader, and look-ups give local rows before
remote ones, so even two gateways could differ.

**Fix.** A sort with `LIMIT` or `OFFSET` breaks ties by its other columns. What still depends on the order of its input, namely a
bare `LIMIT`, windows, collecting aggregates and sums of floats, reads in a fixed order: scans ask each shard by itself, and
look-ups keep the order of their keys.

**Test.** `RepeatableRowsTest`.

**Cost.** Large scans under those operators take a request for each shard instead of each worker, and their look-ups read fewer
rows in place. That was not measured.
