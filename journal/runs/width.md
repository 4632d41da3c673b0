# The other benchmarks, against release 0.5.0

Nobody had timed these since 0.5.0. **Updates of state beyond memory ran at half its rate, and the back office runs at about 0.8.** The first was [the generator's](#the-updates-ended-in-a-trickle), and is fixed. The second has [a likely cause](#the-back-office-has-a-bystander), and is open.

    LIMIT_SECONDS=115 benchmarks/width BUILD

The script has each command. They ran side by side on 32 AMD EPYC CPUs and one disk, each with three nodes on three CPUs of its own. Release 0.5.0 (cb1196576) and today's code took three turns each, both driven by today's benchmarks.
Today's code has [the change to indexes](#pages-of-an-index). Every figure is from a run with right answers and three copies throughout. A dash is a run that passed the time limit, or failed.

The runs are short, so they include much compiling, above all each group's first query. They compare builds, and are no figures to quote.

## All runs

| | 0.5.0 | Today | Ratio of medians |
| --- | --- | --- | --- |
| **Thousand events for each CPU second** | | | |
| Back office | –, 90, 87 | –, 76, 68 | **0.81** |
| Nexmark q4 | 79, 110, 93 | 84, 115, 113 | 1.21 |
| q7 | 521, 639, 619 | 687, 613, 608 | 0.99 |
| q8 | 36, 52, 49 | 75, 61, 59 | 1.23 |
| q9 | –, 177, 155 | 168, 171, 198 | 1.03 |
| q11 | 68, 86, 82 | 89, 109, 95 | 1.16 |
| q17 | 342, 509, 390 | 405, 399, 360 | 1.02 |
| q18 | 227, 256, 218 | 292, 283, 303 | 1.29 |
| q19 | –, 250, 303 | 235, 203, 199 | **0.73** |
| Fleet: fleet_revenue | 33, 34, 36 | 25, 40, 35 | 1.03 |
| last_ping | 139, 159, 184 | 245, 337, 232 | 1.54 |
| top_earners | 114, 125, 136 | 118, 179, 127 | 1.02 |
| battery_at_pickup | 135, 156, 156 | 179, 203, 175 | 1.15 |
| **Writes, thousand rows a second** | | | |
| The first `COPY` of a million | 78, 129, 109 | 109, 124, 112 | 1.03 |
| The second | 201, 354, 337 | 268, 268, 300 | **0.80** |
| `INSERT … SELECT` | 156, 240, 272 | 215, 235, 206 | 0.90 |
| `UPDATE` | 119, 132, 151 | 91, 150, 143 | 1.08 |
| Single rows, one client | 0.032, 0.044, 0.040 | 0.031, 0.052, 0.036 | 0.90 |
| 64 clients | 0.68, 0.80, 1.03 | 0.60, 0.90, 0.83 | 1.03 |
| **8 million rows on nodes of 512 MiB** | | | |
| Thousand inserts a second | 214, 275, 272 | 258, 273, 251 | 0.95 |
| Thousand updates a second | 203, 231, 216 | 113, 112, 136 | **0.53** |
| CPU µs for an update | 13.2, 12.1, 12.0 | 16.3, 14.0, 13.8 | 1.16 |
| A scan, s | 2.7, 2.5, 2.6 | 3.3, 2.8, 3.3 | **1.27** |
| Point reads' p99 in the last round, ms | 5.9, 6.1, 4.9 | 6.1, 5.8, 6.7 | 1.03 |

The updates kept 1.6 to 1.9 of three CPUs busy, against 2.6 to 2.8. Only they and the back office lie clearly outside the other build's runs, and perhaps q19.

These are today's rates over PostgreSQL's, prepared. Release 0.5.0 printed nothing within the time limit in all three turns, and today's first turn ended with an exception whose message the script cut off. Neither was explained.

| price_check | seller_page | deep_page | index_range | many_groups | join |
| --- | --- | --- | --- | --- | --- |
| 1.24, 1.03 | 1.82, 1.95 | **0.88, 0.75** | 1.36, 1.49 | 3.2, 3.2 | 1.9, 2.1 |

## The updates ended in a trickle

I suspected the budgets for memory and disk, and was wrong. Sampling the offsets showed full epochs up to the last 4% of the updates, which then took 9 of the 24 s.

The built-in generator gave each partition an equal share of a poll, even if the others had nothing left. A lane takes a short poll to mean that nothing more is due, and times the next by the last epoch's rate. So once only some of a reader's partitions trailed, each epoch read less than the one before.
Partitions that trail now get what the others leave. Kafka's reader is not polled by rate, and never had this.

| One run each, on three busy CPUs, with right answers | Before | After |
| --- | --- | --- |
| Thousand inserts a second | 133 | 207 |
| Thousand updates a second | 83 | 177 |
| Updates over inserts, which was 0.79 to 0.95 for 0.5.0 above | 0.62 | 0.85 |
| Seconds for the last 80,000 events or so | 9 | about 1 |

The inserts differ by the machine's load. **The fix has not been timed on a quiet machine.** Release 0.5.0 then had 261 and 198 thousand, or 0.76, and 13.2 µs of CPU for an update against today's 12.9.
It has the same flaw, but its partitions stayed within about 3% of each other, probably because it read them up to one record time. Today two of the 64 were 10% and 15% behind when the inserts ended. My guess is that they rested often between two readers. The slower scan was not looked into.

## The back office has a bystander

`payments` is small, and is now read to its end in the first seconds. `card_velocity` needs nothing else, so the source becomes a bystander, and stays one for over a minute after its last event. Meanwhile an epoch gets 250 ms of work and none may queue, so fixed costs weigh more.
In 0.5.0 the same rule existed, but payments came in with the orders.

| One run each, on three busy CPUs, with the script's command | 0.5.0 | Today | Today, ignoring bystanders |
| --- | --- | --- | --- |
| Thousand events for each CPU second | 54 | 56 | **76** |
| Budget of a lane in the second half, thousand events | 45 to 119 | 11 to 32 | 79 to 179 |

Today's budget times its price was 250 ms in nearly every sample, so that bound surely holds the epochs. How much it costs is less sure: the load varied, and **these runs did not show the loss against 0.5.0.**
The warm-up read under 3% of the backlog today, and compiling took over a quarter of 0.5.0's measured CPU time. Profiles of the two builds were not compared.

The last column was a throwaway patch. Such epochs are what keeps a light view fresh beside a backlog, so the rule cannot just go. Forgetting a silent source sooner than `SourceBacklogs.Advance.isRecent` does would help here, and would delay sources that get an event a minute. That was not built.

## Pages of an index

    bin/tidemark bench queries --engine-cores 2 --nodes 1 --memory 1900m --keys 500000 --events 2500000 --clients 16 --protocols prepared

On a very busy machine, this gave deep_page 0.51 and 0.52 of PostgreSQL's rate, where 0.5.0 had 0.87 and 0.89, but 0.45 under a profiler. Scans had grown from 27% of the profile to 50%.
[Sorted runs](../sorted-runs.md) were timed on large and busy indexes. In a small, quiet one, each of 16 shards cost a root, a page and a walk over all its entries, since a thread kept only its last shard's path.

A thread now keeps the paths of up to 32 shards that it has met twice, and a seek walks a page only as far as its key. A throwaway program timed scans of four rows on the same busy machine, in ns for a shard, twice each:

| | Before | After |
| --- | --- | --- |
| 1,000 rows, the first page | 1,001, 1,779 | 450, 388 |
| 1,000 rows, any page | 1,369, 2,506 | 1,102, 1,416 |
| 100,000 rows with runs, the first page | 4,631, 4,739 | 1,159, 2,129 |
| The same, any page | 5,414, 5,807 | 4,239, 5,335 |
| 100,000 quiet rows, any page | 1,579, 1,752 | 1,880, 2,175 |
| The same, with 256 shards in turn | 1,618, 1,812 | 1,956, 2,395 |

So pages that are read again are two to four times as cheap. The rest is within the noise, though a large quiet index may have lost a fifth. The shorter walk alone showed no gain beyond the noise, and took the profile's share from 8% to 4.6%.
A first form gave each shard a path at once, and seemed a fifth slower with 256 shards. With it, deep_page had 0.67 of PostgreSQL's rate in one profiled run, and scans still took 45%.
A cache of several pages for each shard would fit this benchmark's 50 pages and little else, and was not built.
