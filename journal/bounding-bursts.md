# Operators whose work is far larger than their input

**Problem.** Four small inputs killed nodes or stopped all commits, because each makes an operator do far more work than it has input. They
were table rows that expire together, a million ties in a ranking, a hopping window of 288 steps, and a comparison with an average.

**Today.** Each such operator does a bounded part of its work in each epoch, and keeps its place in its own tables. Its view refuses reads
meanwhile. If that lasts over a second, the view's sources wait (`Lag`, `Backpressure`). [Sizing work before it is
read](sizing-by-worst-case.md) covers functions that inflate single rows.

## The four inputs

| input | before | now |
| --- | --- | --- |
| Expiries of rows that can be retracted | All at once, because a retraction must find its row as the output has it | The table of pending expiries, or agenda, has its own clock, which stands at the last key taken. A change is scheduled as of that clock (`RowTimerTable`). |
| Over 1,024 leaders in a partition | All were read twice and tallied on the heap in each epoch | Segments of about 256 rows, each with a summary and the ranking as of which it is shown (`LongLists`) |
| A cross join with over 32 constants | A copy of the pipeline for each, run as events were read | One operator that nets equal rows, with a backlog (`Expansion`). Sums and counts are first added up for each step (`EagerAggregation`). |
| `x > (SELECT avg(x) …)` | Each new average paired all rows twice | The rows in order, and a scan between the old and the new bound (`BoundFilter`) |

## What was measured

`BurstLimitsTest` with `-Dpercent=100` gives the longest time that an event of another source took to show. These are single runs of three
nodes with 16 shards, on 11 CPUs that other jobs shared, at a load average of 50 to 85 on 32 CPUs. No node died, and each result was right. The goal is 2 s.

| input | 1 GiB | 8 GiB |
| --- | --- | --- |
| 1.5 million ties are loaded, beaten and restored | 1.0 s | **2.5 s** |
| `LIMIT 1000000` over 1.5 million rows | 0.6 s | not run |
| 2 million rows are loaded and expire together | **5.8 s** | **2.4 s** |
| 200,000 events of 997 items into a hop of 288 steps | **4.1 s** | **4.5 s** |
| A million events into a count above their average, on 3 CPUs | 1.5 s | not run |

### Why those waits were long

A second program followed how far `now()` trailed the clock, on three new nodes of 1 GiB with 16 shards and no warm-up. They had 12 CPUs of a machine
at a load of 30 to 80, and a profiler. Its hop reads a table. Each figure is the worst moment of one run, in seconds.

| allowance | hop | expiry | ties |
| --- | --- | --- | --- |
| By bytes | **3.1** | **4.6**, and over 2 for 20 s | 1.4 |
| Also by time: 50 ms of each lane, once a view has emitted a megabyte | **3.4** | **2.6** | not run |
| And a hop's first megabytes are timed too, and keys in order share a walk through their block on disk | **2.7** | **2.9** | 1.2 |
| And the store's copy of a table prefetches, and appends in order. The hop ran after the expiry, so its code was warmer. | **2.1** | **2.04** | not run |

- **Rows cost far more than their bytes.** The expiring rows had been evicted, and each was looked up on disk twice, so an epoch took 0.8 s. Three
  epochs may queue, which makes the wait four times an epoch's length. The time limit removed that steady lag.
- **The expiry's remaining peaks are the store's.** Eviction and the removal of tombstones copy a whole table while the shard's writer waits, and all
  rows of users' tables lie in one shard.
- **The hop's peak is in a node's first seconds.** The compiler then takes half of the CPU time and the lanes interpret. From the fourth second on the
  wait was at most 1.6 s. On three starved CPUs, `BurstLimitsTest` at a tenth of the size still waited 4.9 s for the hop and 2.4 s for the ties.

We had guessed that the expiry was slow in memory, on one large shard.

That time limit ends only loops that can stop anywhere. A join that fits its bytes still runs at once, because on a slow machine its view would otherwise
refuse reads in every epoch. A deadline on the wall clock was not built: under load it would pass before the last shards had their turn.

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
- A table's writers [wait at most 5 s](staging-large-writes.md#what-a-write-costs) for a view's backlog, and then add to it.
- The allowance times only the operator's own turn, and not what its rows cost in later stages and on followers.
- The store's copy of a table, when it evicts.
