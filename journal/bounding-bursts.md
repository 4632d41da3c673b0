# Operators whose work is far larger than their input

## The problem and the choice

Four small inputs killed nodes or stopped all commits: table rows that expire together, a million ties in a ranking, a hop
of 288 steps, and a comparison with an average. Each now does a bounded part in each epoch and keeps its place in its own
tables. Its view refuses reads meanwhile. If that lasts over a second, its sources wait (`Lag`, `Backpressure`).

| input | before | now |
| --- | --- | --- |
| Expiries of rows that can be retracted | All at once, because a retraction must find its row as the output has it | The agenda has its own clock, which stands at the last key taken. A change is scheduled as of that clock (`RowAgenda`). |
| Over 1,024 leaders in a partition | All were read twice and tallied on the heap in each epoch | Segments of about 256 rows, each with a summary and the ranking as of which it is shown (`LongLists`) |
| A cross join with over 32 constants | A copy of the pipeline for each, run as events were read | One operator that nets equal rows, with a backlog (`Expansion`). Sums and counts are first added up for each step (`EagerAggregation`). |
| `x > (SELECT avg(x) …)` | Each new average paired all rows twice | The rows in order, and a scan between the old and the new bound (`BoundFilter`) |

## What was measured

`BurstLimitsTest` with `-Dpercent=100` gives the longest time that an event of another source took to show. These are single runs of three
nodes with 16 shards, on 11 CPUs that other jobs shared, at a load of 50 to 85 on 32. No node died, and each result was right. The goal is 2 s.

| input | 1 GiB | 8 GiB |
| --- | --- | --- |
| 1.5 million ties are loaded, beaten and restored | 1.0 s | **2.5 s** |
| `LIMIT 1000000` over 1.5 million rows | 0.6 s | not run |
| 2 million rows are loaded and expire together | **5.8 s** | **2.4 s** |
| 200,000 events of 997 items into a hop of 288 steps | **4.1 s** | **4.5 s** |
| A million events into a count above their average, on 3 CPUs | 1.5 s | not run |

The misses were not profiled. The expiry emits only 50,000 rows an epoch, so we suspect the store's work on one shard of 6 million keys. The
hop makes some 300,000 ordered keys in its first epochs, with code that is not compiled yet.

## Options that were not built

None of these was timed.

| option | why not |
| --- | --- |
| Two ordered tables for a long list, leaders descending and losers ascending | It finds the last leader, which forward scans cannot. But it handles neither offsets nor places in the output, and released views would need a migration. Segments are derived from the old table. |
| A ranking as a join of the rows with their ranked groups | It reuses the join's backlog, but must store every row of a source where today only the leaders are stored. |
| An aggregate for each step before every hop | Its output is retractable, so `min` and `max` above it keep all values and a ranking above it all groups. Only wide hops of sums and counts have one. |
| Charging a hop's copies to the epoch's budget of events | The view would stay readable, but tables and other views as its input would be unbounded. |
| Holding sources for expiries too | Their backlog does not grow with the input, and midnight would stall every view of the source. |

## What failed

- The first paced agenda scanned from its start in each epoch. Deleted keys stay in an ordered table until they are collected,
  so 2 million expiries had not finished after a minute. It now stores where to start.
- Checking each product of two counts does not prevent an overflow: a five-way join that grows slowly wraps its sum instead.
  Each shard now adds up its heavy pairs.
- Reading the code for long lists showed a wrong answer. A `dense_rank()` over groups that only climb forgot its losers, but a
  leader that climbs into a tie frees a rank. New views keep all groups. Released ones refuse reads until they are replaced.

## What is still unbounded

- A long list that shows `row_number()` reads each segment that an epoch's changes touch, at once.
- A table's writers are not slowed by a view's backlog.
- The allowance counts bytes and not time, so an epoch's length depends on what the rows cost further on.
