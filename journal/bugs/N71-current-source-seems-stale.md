# N71: an open transaction made a source seem stale, and many enums made it so

**Found by** a tester of release 0.6.0's PostgreSQL source.

**How it showed.** Beside one open transaction, `max_staleness` refused a source that had every commit. 120 tables with an enum, 20 ms away, trailed by 6 s.

**Cause.** The log on disk ended with a page, inside a record, and no slot gets there. Each review took one query for each such table.

**Fix.** When the log rests at a page's end, the monitor commits an empty transaction. A review takes one query for all types.

**Test.** `PostgresServersTest.aLogThatEndsInsideARecordIsCompleted`. `eachOfSeveralEnumsIsWatched` checks that query's results, and no test counts the queries.
