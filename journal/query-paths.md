# How queries reach their rows

**Problem.** Marrowgate sends 50,000 queries a second to the same 8 cores that ingest. 98% of them read a few keys, so each must cost a few
microseconds. The audit must sum 40 million rows within 2 s, and must not delay the others. A gateway thread serves many sessions, so
nothing may block it or keep it for long.

**Today.** One kind of operator tree, which never blocks, serves every query. It looks rows up by key where it can, and otherwise sends a
plan to the shards and reads pages of results. Later pages add [cheap reads of small tables and key prefixes](small-reads.md), [queries beyond memory](large-queries.md), and [batches
of point queries](short-path.md).

## The design
One kind of operator tree serves every query. Operators pull column batches, and return a future
when they must wait or have worked for 16,384 rows. A prepared query keeps its trees and their
buffers for the next run. There are three ways to reach stored rows, and [small tables, bands and shared results](small-reads.md)
refine them.

| path | when | what travels |
| --- | --- | --- |
| look-up | `=`, `IN`, `= ANY` or `OR` gives the whole key, or a prefix that picks the shard | Nothing if a replica is local. Otherwise keys go out and stored bytes come back; the worker needs no plan. |
| look-up join | the join's keys give such a key; if both sides allow it, the side that is guessed smaller asks | The same, for each batch of the other side. |
| scan | anything else | A finished plan goes out: filters, projections and a partial aggregate, sort or top-N. One page comes back, with the last key, from which any replica can go on. |

A page ends after 32,768 rows, 2 MB read or 256 KB of output. A scan starts with one page in flight
and grows to 32, so `LIMIT 1` costs one page. Pages are taken in the order in which they were asked
for, which makes a result independent of which replica was fastest.

Sorts, join tables and groups count against 256 MB for a query (54000) and a third of the heap for
all queries (53000).

## Measurements
`QueryCosts`, in the module's tests, ran with 20 million items, 20 million buyers and 24 hours for each
of 100,000 sellers, on the real store. Times include the store and the decoding of rows. "By
request" adds encoding and serving the request on the same thread, but no network. Each query cycles
through 4,096 random keys, so the cache is warmer than in production. The machine was busy (load 36
on 32 cores). These are the last of three rounds.

| query | in place | allocated | by request |
| --- | --- | --- | --- |
| price_check | 1.1 µs | 336 B | 1.6 µs |
| fraud_check | 1.7 µs | 336 B | 2.6 µs |
| basket_check | 7.2 µs | 1.5 KB | 10.7 µs |
| seller_dashboard | 5.8 µs | 3.0 KB | 8.3 µs |
| leaderboard | | | 18.6 µs |
| audit | | | 4.1 s on one thread, 1.15 s on four |

At Marrowgate's mix, in place, that is 2.6 µs a query, or 0.13 cores, and 0.4 cores for the audit.

Our first plan had point reads go around the planner. No such path was built, because a
profile shows how little it could save: of the time of all look-ups in place, 41% is decoding a
view's stored aggregates and 20% the store's get, and it would need both.

The audit costs about 100 ns a row. In a profile of all scans, with 5 million items, 33% is the
store's scan and 42% decoding. I had expected unwanted columns to be nearly free, but passing over
their accumulators was 27%, half of it for `count(DISTINCT)` sets, which were merged in order to be
skipped. Another 11% went into looking up the empty key of an aggregate without GROUP BY.

## Joins and top-N: the views' operators, or others
A query could feed the views' incremental operators once, over tables on the heap. Both forms were
run on the same rows (`JoinPrototypes`, commit 262136f; load 30, last of three rounds).

| case | the views' operator | the queries' own |
| --- | --- | --- |
| join 24 rows with 1, as in seller_dashboard | 4.1 µs | 0.8 µs |
| join 500,000 rows with 1,000 | 273 ms | 30 ms |
| the top 3 of each of 100 partitions of 30,000 rows | 12.9 ms | 5.0 ms |

Speed alone would not justify a second top-N. But a view's join stores both inputs, so a scan cannot
stream through it within a memory limit, and neither operator can pause within its input. Queries
therefore have a hash join of their own, and number the rows that their sort yields. They share the
views' aggregates, expressions, codecs and ordering.

## Limits of the first version
- A `LIMIT` does not pass through a join, so seller_dashboard gets slower as a seller's hours add up.
- Row counts are guessed from the form of a plan, and joins run in the order in which they come.
- Nothing spills to disk.
- The gateway finishes a GROUP BY, and indexes a join's table, in one step each.
- Batches are bounded in rows. An expression or join that repeats a huge text is not counted.
