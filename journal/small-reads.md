# What a dashboard's read costs

**Problem.** Only a look-up by a whole key or a leading `bigint` was fast. Anything else asked all 256 shards, page by page, at the lowest
priority. The top 10 of a 40-row view ran 175 times a second on 8 cores, where PostgreSQL ran it 168,000 times. A read should cost by the
workers that it asks and the rows that it needs. There are no statistics to help, and a view is placed before it has a row.

**Today.** Rows that are read together lie in a *band* of a few neighbouring shards. A small table is read with at most one request for each
worker, and a node's queries share small results. The table says how each kind of read works.

| what is read | how |
| --- | --- |
| A prefix of a view's key | Its groups lie in a band of 8 neighbouring shards, or in one if the rest of the key is periods of time. |
| A range or a page of an index | The index lies in one band of 16 shards, which are merged a few rows at a time, forwards or backwards. |
| Anything else that needs at most 8,192 rows | A sweep: in place, or one request for each worker. The store's directory names the shards that have the table. |
| More than that | Pages, each of which goes through as many of a worker's shards as it has room for. |

Sweeps and small results are kept in one cache for each node. An entry names the earliest epoch that is known to have the same rows,
so nothing is invalidated and no clock is involved.

## Where groups lie

One placement must suit `GROUP BY storefront, country`, with 500,000 values in front, and `GROUP BY kind, item`, with two.

| option | a prefix costs | a first column with few values | built |
| --- | --- | --- | --- |
| By all columns (0.1.0, for text) | every shard | spreads | yes, and old views keep it |
| By the first column (0.1.0, for `bigint`) | one seek | all work in a few shards | yes, as an option |
| A band of 16 | 16 seeks | 16 shards for each value | yes, in "Make reads cost by their rows and workers, not by shards" (e35bb882) |
| **A band of 8** | 8 seeks | 8 shards for each value | yes |
| Spread a prefix once it has grown | one seek | spreads | no: the sender would have to know which keys have moved |

`QueryCosts` read 2 million items in place from the real store, with keys drawn evenly, on a machine with a load of 50 to 75 on 32 cores. Each figure is one run.

| µs for each query | band of 16 | band of 8 |
| --- | --- | --- |
| storefront | 61 | 46 |
| storefront_group, five prefixes | 164 | 110 |
| seller_page, whose band is 16 in both, and so shows the noise | 27 | 18 |

The last row moved as much as the others, so these runs alone do not prove the gain. The seeks' share of the profile fell from 60% to 52%.

I guessed 0.5 µs for a seek, and so began with 16. A cold one took 1.7 µs, mostly in the key index's branches and leaf, and seeks were 60%
of the dashboards' profile. Eight is the least that gives each of 8 cores a shard when one value has all the events.

Periods are left out of the spreading because only the present one gets events: it would cost seeks and spread nothing. That also leaves
`seller_hourly` where it was. The price of a band is that a view over such a view, which groups or joins by the first column, needs an exchange.

A first column with few values makes huge prefixes, and those are now look-ups. An aggregate or a top-N over one starts as a look-up,
and changes to a scan at the shards after 50,000 units of work.

## Where indexes lie

With hashed shards a range must seek in every one, so only fewer shards make it cheaper. I considered keeping the head of each index merged
in the cache instead. That serves the first 50 pages and no others, and is rebuilt from all shards in every epoch. A band serves any page.
Its price is that one index can use only 16 lanes, which a large cluster will notice, and that a descending index now needs an exchange.

## Sharing

The cache starts a new generation when half of it is full. Caffeine's policy favours what was often used, which here is what past epochs left.
A look-up whose parameters seldom repeat stops trying for 8,192 runs, since a miss costs a copy of the result.

`TableDirectory` learns of changes from each epoch's undo runs. A node may reuse a result in a later epoch only if it holds every shard that
could have the table. Otherwise it shares within the epoch. My first version entered replicas in `NodeStore.register`, which a restart does not
call: after one, queries would have skipped every shard. The directory is now an argument of `StoredReplica`'s constructor.

## Large scans

Release 0.1.0 slowed scans to a sixth while ingest was behind. They then outlasted the floor and became pins, which made ingest slower still.
Now two scans of a gateway run at a time, and the others wait for 2 s or are refused. A turn counts only while its scan has pages on their way,
so two slow exports block nobody. Whether a query is large is known from its last run. One that is new waits with its epoch held.

## Measurements

At 6b5dd702, on a 32-core AMD EPYC (family 25) that ran three such benchmarks side by side, once each:
`bench queries --engine-cores 7 --keys 1000000 --events 5000000 --seconds 3`, on three nodes. Every answer agreed with PostgreSQL's.
The sources are paused, so shared results outlive their epochs. Each figure is Tidemark's over PostgreSQL's, but the last is 4,096 shards over 256.

| shape | 64 clients, rate | the same as plain text | 192 clients, for each CPU second | one client, rate | 4,096 shards |
| --- | --- | --- | --- | --- | --- |
| headline | **0.88** | 1.21 | 2.32 | 0.52 | 0.94 |
| country_board | 1.33 | 2.32 | 4.13 | 0.69 | 1.08 |
| country_chart | 1.57 | **0.06** | 4.31 | 0.79 | 1.00 |
| market_chart | 74 | 79 | 202 | 16 | 0.88 |
| storefront | 1.00 | **0.09** | 2.56 | 0.78 | 0.67 |
| storefront_group | 1.03 | **0.14** | 2.40 | 0.77 | 0.66 |
| warehouses | 1.14 | 2.09 | 3.40 | 0.61 | 0.95 |
| seller_page | 1.23 | 2.60 | 3.02 | 0.71 | 0.87 |

The three plain texts that collapse are those in which pgbench must build its value with an expression, such as `'store-' || 17`. They cost
2 to 4 ms of CPU each, which suggests that they are planned anew every time. That was not profiled then, and [lifting more
constants](lifting-constants.md) has since closed the gap.

`bench marrowgate --rate 2500000 --dashboards 8000 --engine-cores 12 --connections 8000 --warmup 50 --seconds 20`, once on the same machine:
the cluster was still working off its cold start, with 11.6 cores busy and a lag of 8 s. Every shape, point reads included, had a p99 of 14 to 16 ms.
The audit took at most 1.9 s, and 2.2 s in the warm-up. No run without the dashboards stands beside it, so what they add is not known.

### An earlier run, with a profile

`bench queries --engine-cores 7 --keys 1000000 --events 5000000 --seconds 2 --protocols prepared --clients 64` at ecbf0923, on three nodes, once.
The machine had a load of about 60 from other work, and a profiler was attached. With two seconds of warm-up for each shape, **the compilers
took 35% of the nodes' CPU**. Every answer agreed with PostgreSQL's. The sources are paused, so shared results outlive their epochs.

| queries a second | Tidemark | PostgreSQL 15 | ratio for each CPU second |
| --- | --- | --- | --- |
| price_check, which ran first | 54,952 | 124,205 | 0.46 |
| headline | 111,973 | 130,989 | 1.28 |
| country_board | 116,016 | 68,070 | 2.44 |
| country_chart | 32,308 | 29,019 | 1.15 |
| market_chart, for which PostgreSQL has no index | 74,213 | 1,152 | 70 |
| storefront | 23,839 | 27,658 | 0.93 |
| storefront_group | 11,552 | 12,751 | 0.92 |
| warehouses | 63,840 | 60,296 | 1.24 |
| seller_page | 52,753 | 43,385 | 1.41 |
| text_prefix | 27,299 | 37,307 | 0.80 |
| small_filter | 47,505 | 69,547 | 0.79 |
| latest_rows | 90,517 | 75,928 | 1.63 |
| deep_page | 39,416 | 78,807 | 0.60 |
| index_range | 42,220 | 52,109 | 0.87 |

Running the queries was a quarter of the CPU outside the compilers, and 42% of that was the store's seeks. Making a new decoder for each
aggregate (5%) and formatting times through a `StringBuilder` (3%) were removed afterwards. Next would be to seek in a band's shards together,
so that their cache misses overlap.

## Ranges of a key without order

A view with one key column is a hash table, so a range of it was a scan. Giving such tables an order would cost every new key of the main job. If the key is a whole number or a date
and the range spans at most 10,000 values, each value is now looked up, which is decided anew in each run. Wider ranges, and ranges of texts or times, still scan, and need an index.
The limit is arithmetic and was not tuned.

## What limits 64 clients

`bench queries --engine-cores 8 --keys 400000 --events 2000000 --clients 64 --seconds 2`, once, on a busy machine. Every answer agreed with PostgreSQL's. The figures are ratios to its rate.

| | prepared | plain text | prepared, for each CPU second |
| --- | --- | --- | --- |
| price_check | 0.97 | 0.87 | 1.43 |
| basket_check | 1.14 | 1.36 | 1.85 |
| country_chart | 1.11 | 1.00 | 2.19 |
| storefront_group | 0.79 | 0.98 | 1.53 |
| text_prefix | 0.58 | 1.03 | 1.13 |
| small_filter | 0.94 | 0.80 | 1.48 |
| deep_page | 0.49 | 0.58 | 0.77 |
| index_range | 0.66 | 0.82 | 1.07 |

In each case the nodes used about four of the eight cores, because each has one loop. With 192 clients on a quiet machine, price_check reached 2.6 times PostgreSQL's rate for each CPU second.

The same limit shows beside the main job. With 1.2 million events, 50,000 queries and 8,000 dashboards' queries a second on the busy machine, the three loops were full and never worked off the
cold start's backlog. By the profile the dashboards took about 0.9 cores, and about half of that was seeks in a band's shards, one after the other. A second loop on each node
would lift the limit, and costs the main job's queries [13% more CPU](short-path.md#joint-runs-and-the-length-of-the-beat). It is not the default for that reason. Moving connections to a second loop only while the first
is full would get both, and is not built.
