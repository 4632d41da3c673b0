# Joins and extremes that store less

**Problem.** The back office's joins, minima and maxima were costly. A profile put the operators' own code at only about 8% of all CPU time.
Puts, the two other replicas and the collection of deleted keys took about three times as much, and the JIT compiler 35% of a short run. So
an operator gets cheaper by storing fewer keys, and above all fewer ordered ones.

**Today.** Views with layout version 1, which are those created since release 0.1.0, store less in the four patterns below. Older views keep
layout 0 and their stored state.

## The four patterns

| pattern | before | now |
| --- | --- | --- |
| A join with an aggregate on its key | A copy of the aggregate in each join | A look-up in the aggregate's table (`SharedTable`) |
| A `GROUP BY` over a join with a dimension | Every event was stored | A partial aggregate for each key, which the join shares (`EagerAggregation`) |
| A join within a time interval | Each change read all of its key's history | The period is one more key (`TimeBand`) |
| `min` and `max` under retraction | An ordered key for each value | A hash trie whose branches hold their children's best (`ValueTries`) |

Deduplication also got an operator without objects (`SingleLeader`), for all layouts.

## What was measured

We wrote the pipelines of `examples/fleet` before tuning. A throwaway program ran each on one thread over two real stores with 256 shards,
in epochs of 20,000 events of each stream. The figures are microseconds of CPU time for each event, the leader's plus twice the follower's,
over epochs 21 to 40. They leave out Kafka, the network and the stores' background work. Both layouts ran in turn on one build.

The machine had a load near 100 on 32 CPUs. The last three rows have the same plan in both layouts, so they show the noise: over a third.

| pipeline | layout 0 | layout 1 | delta bytes for each event |
| --- | --- | --- | --- |
| `supply`: extremes over each driver's latest report | 17.5, 15.5 | 8.0, 7.6 | 105, then 83 |
| `battery_at_pickup`: an interval join | 4.7 | 3.2 | 65, then 49 |
| `busy_drivers`: an aggregate joined with a dimension | 3.4 | 2.4 | 34, then 21 |
| `fleet_revenue`: events joined with a dimension and summed | 3.2, 3.3 | 3.0, 2.8 | 42, then 28 |
| `tied_earners`: `rank()` over sums | 9.4 | 10.3 | 85 |
| `top_earners`: `row_number()` over sums | 3.5 | 4.8 | 62 |
| `billed`: deduplication | 3.8 | 2.8 | 60 |

Only the first row's gain is clearly beyond the noise. The bytes are exact. The interval join's history was only 16 seconds long, and
the old layout's cost grows with it.

## Details that matter

- A shared table already has the epoch's changes, so its side is paired first. When the join puts such changes off, it stores those keys'
  old rows for itself. A building view sees only the keys that it has loaded.
- Only aggregates are shared. An upsert source changes far less often than it is looked up, and its rows are wider than a join's copy.
  That was not timed.
- Aggregating first would compute the arguments of events that have no partner. It therefore applies only to arguments that cannot fail,
  which rules out arithmetic on integers.
- An interval join forgets nothing. Without a watermark, an event of any age may still come, and its answer must be exact.

## A wrong guess

We expected aggregating first to halve `fleet_revenue`. In short epochs nearly every event has a key of its own, so one put becomes
another. What it gains is state that stops growing, and a dimension whose changes cost one row.

## Since then

All eleven pipelines were checked against PostgreSQL on a cluster, with 200,000 events. `rank()` over sums, which was the dearest of them,
[now finds its losers in the aggregate](ranking-in-place.md).
