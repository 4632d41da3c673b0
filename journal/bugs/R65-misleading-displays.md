# R65: three displays misled

**Found by** the review of 5b9c50d9, partly in this journal.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `tidemark.relations.staleness` was 223 s where a client measured 160 s. | The leader keeps few samples of a log's ends if it has many partitions. When they were full it dropped every second one, again and again, so the oldest lay far apart. Those are the ones that a backlog reaches next. | It drops the one sample whose neighbours are closest, which keeps the gaps even. | `LogEndsTest` |
| A new leader recorded no short outage of a resting cluster. | It allowed the last epoch its longest rest, 5 s. | It counts from when it last heard the old leader. | `IncidentsAndCostsTest` |
| `pg_matviews.definition` lacked `EMIT ON WINDOW CLOSE`. | That is no part of the query's text. | `pg_get_viewdef` adds it. | `close-shows-in-definition.case` |

The first cause comes from reading and a unit test. The run on 1,000 workers was not repeated.

**Left.** Staleness is an upper bound. In a long backlog of 1,000 partitions it can still be an eighth too high.
That is not listed as a bug. The manual gives the display no precision, and promises only that `max_staleness` lets no staler answer pass, which an upper bound keeps.
Samples are thinned only once 16 wait at that size, which takes a backlog of 3 s. In such a backlog, a `max_staleness` just above the true figure can refuse a query.
