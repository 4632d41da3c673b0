# Queries beyond memory

**Problem.** A query had 256 MB and one gateway thread. At 30 million orders, 8 of 15 ordinary queries got `54000`. At 10 million, the rest
took about 8 times DuckDB's time. Sizes were guessed, so a join of ten million rows looked each partner up.

**Today.** An operator that outgrows a *part* puts all its rows into a spool, divides them by hash or range, and has threads of the lowest
priority run its ordinary form on each part. Only a spool's pages reach the disk. [The manual](../docs/sql.md#large-queries) has the limits.

## One mechanism
| Option | Verdict |
| --- | --- |
| Sorted runs and a merge for sorts, and hybrid hashing for the rest | Not built. It is two mechanisms, and a merge runs on one thread. |
| Divide rows as they arrive | Not built. It saves a pass, but must guess the number of parts, and each operator needs backpressure. |
| Spool first, then divide | Chosen. The size is known by then, a sort can sample all its rows, and the same step repeats for a part that is too large. |

So spilling and using all cores are the same code, and every large query exercises it. No hash divides one hot key, so a join takes such
a part in blocks, and a sort gives each bound a part of its own. `DISTINCT` values are groups of their own. That replaced a packed set which
could not spill, and which took under half the memory for each value. A window reads its one large partition from the spool, page by page.

## The same rows again
Sorts are stable in either form. Where the order of arrival can reach the result, joins and groups number their rows and sort them back,
and counts choose no plan. Three things that looked like mere speed broke the promise, and were found by reading:

- More pages in flight while memory is free changed how the shards' pages alternate.
- A worker that stops combining rows ends its pages elsewhere.
- A NULL's stale value changed a page's length, and with it the number of pages in flight.

## What each change gained
Three nodes shared four CPUs of a machine at load 60 to 90, with 10 million orders. These are CPU seconds of single runs, and each row's
changes were measured together.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| Workers keep their tables, and stop combining if 85% of rows have a key of their own | `GROUP BY` buyer, scan threads | 4.6 | 1.8 |
| Parts are filled page by page, which stays in the cache, and short strings are copied as words | The same, part threads | 4.9 | 2.8 |
| The same, and a join compares short keys as one word | Orders joined with buyers, part threads | 5.2 | 2.7 |
| Rows are added up before a join with a small table, by the views' rewrite | Revenue by region, gateway | 1.6 | under 0.1 |
| A line of `COPY` is built in an array, and numbers are written two digits at a time | Export, gateway | 7.6 | 7.4 |

The last was a wrong guess. The time went into loops whose length is unpredictable, so digits are now worked out in one word.

A scan of stored orders costs about 150 ns a row here, for LZ4 and varints in rows, where DuckDB's whole query takes 45. That is the floor for
queries that only scan, and only a store of columns would lower it.

## Against others
The same four CPUs and rows, with nodes of 6 GiB, PostgreSQL 15 and DuckDB 1.5.1. A time is the client's, in seconds, and the better of two
runs unless it is over 3 s. All answers agreed. The geometric mean is 3.3 times DuckDB's, where the aim was 3. The first query, which also
meets a cold compiler, is slower than PostgreSQL's.

| Query | Tidemark | PostgreSQL | DuckDB |
| --- | --- | --- | --- |
| scan_sum | 0.31 | 0.26 | 0.06 |
| group_40 | 0.54 | 1.43 | 0.10 |
| group_sellers_top10 | 1.18 | 5.23 | 0.28 |
| group_items_top10 | 1.01 | 10.01 | 0.30 |
| group_buyers_top10 | 1.67 | 24.66 | 0.50 |
| count_distinct | 1.48 | 3.70 | 0.28 |
| distinct_by_country | 1.97 | 9.99 | 0.40 |
| join_same_key | 0.91 | 2.67 | 0.53 |
| join_fact_view | 2.44 | 4.36 | 0.68 |
| join_view_fact | 2.25 | 4.62 | 0.67 |
| anti_join | 0.78 | 2.38 | 0.49 |
| top_100 | 0.31 | 0.57 | 0.10 |
| order_by_all | 2.55 | 13.94 | 0.88 |
| window_deciles | 1.97 | 17.04 | 0.79 |
| window_lag | 2.93 | 16.72 | 1.17 |
| median | 1.22 | 5.67 | 0.32 |
| export | 5.62 | 8.85 | 2.14 |

At 30 million orders on nodes of 2 GiB nothing was refused, and the slowest query took 17 s. Four heavy ones at once took 34 s, and 16 groupings
by seller 58 s. Beside one query, views stayed within 0.17 s at the 99th percentile, and point queries on its gateway within 4 to 37 ms.

## Not built
- Joins are not reordered by their counts, and filters' shares are still guessed.
- A `GROUP BY` on the shard key still has a second half on the gateway, since a page may end within a group.
- A small join table, a window and the text of a result each use one thread.
