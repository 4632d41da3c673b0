# Combining before the exchange

**Problem.** Marrowgate's five views turn an event into 2.3 rows for aggregates, and an epoch of 625,000 events touches 1.39 stored groups
per event. Every row that is not merged before the exchange is encoded, sent, split, probed and merged again. The target was 350 ns per
event for all five views, without JSON and without the store.

**Today.** Each lane first adds up rows in a table of 2,048 groups, which stays in the processor's cache. Where that saves under 70% of the
rows, it steps aside, and the rows travel [in packed blocks](#rows-in-blocks-where-combining-does-not-pay). A *parcel*, below, is one
message of the exchange.

## How it was measured
One thread drove one `Dataflow` over 256 shards of the real store in memory, with the built-in generator at full size:
batches of 4,096 events, 8 flushes per epoch, 30 epochs of 625,000 events, the last 15 timed. Time in the generator and
the store is left out. The driver was a throwaway and is not in the repository.

The machine (AMD EPYC, 32 virtual cores) was overloaded, with load averages of 25 to 55, and the same build gave medians
from 380 to 660 ns. So the variants in a table ran in one JVM, on one thread, taking turns epoch by epoch. Compare within
a table only. Figures are ns per event in the best and the median epoch.

## The size of the table
Each variant is a change to a constant of `Combiner` at 0bd546a. The table is drained after the batch that fills it, so
2,048 groups means after nearly every full batch.

| combiner | best | median | before the exchange (mean) | after it (mean) | parcel bytes per event |
| --- | --- | --- | --- | --- | --- |
| none: each row is a record | 339 | 413 | 176 | 265 | 40.8 |
| **2,048 groups, bypassed while it saves under 10%** | 311 | 383 | 173 | 223 | 32.4 |
| 2,048 groups, never bypassed | 334 | 386 | 178 | 227 | 32.3 |
| 8,192 groups | 322 | 416 | 201 | 225 | 30.3 |
| 32,768 groups | 378 | 483 | 277 | 220 | 28.6 |

The probe costs what the records that it saves would have cost before the exchange; the gain comes after it, and on the
network. Larger tables leave the cache and save few more records, because the keys have long tails. The bypass gains
little more than the noise. It stays because it sends no more bytes and spares the probe where keys never repeat.

## Writing parcels
The first version (c360daf) appended each record to its shard's buffer. That was 13% of the profile, about 39 ns a
record. Writing the three header varints with one store changed nothing, which pointed at cache misses: 256 streams of
writes are more than the processor prefetches. Now a batch is sorted by shard and written to the end of one buffer, and
a flush gathers the runs.

| | best | median | before the exchange (mean) |
| --- | --- | --- | --- |
| a buffer for each shard | 395 | 478 | 236 |
| **one buffer of sorted runs** | 339 | 422 | 196 |
| the same, with the first `KeyTable` | 352 | 462 | 197 |

## Wrong guesses
- We blamed mispredicted branches for the 18% spent in `KeyTable`, and removed the branch on "is the key new". The
  median went from 445 to 437 ns. It paid only once a batch took three passes: make two-word fingerprints of the keys, probe,
  then store the new keys (the last row above). That helped after the exchange and not before it.
- We expected smaller batches to win by staying in cache. Medians were 515 ns for batches of 4,096, 488 for 1,024 and
  500 for 512, with up to 14% more parcel bytes.
- Adding a UNION branch's constant zeros to sums looked worth a special case. All additions of integers together are 2%
  of the profile, so only NULL arguments and NULL filters are left out of a branch.
- No code is generated. Accumulators are columns with one loop each, and expressions are under 4% of the profile.

## Rows in blocks, where combining does not pay
The first table hid the real choice, because its "none" still made a record of each row: a key, and a state with all of
the aggregate's accumulators, written, split and merged again. In the whole job, the way from the expressions to the
merged groups of a shard took 10.4% of all CPU, 238 ns an event, to save a fifth of the records.

Now a combiner that saves under 70% of its rows steps aside for 63 fills. The rows' encoded keys, weights and arguments
are collected as columns of longs, and each shard gets a block of them, in which each column is its least value and
differences of a fixed width. A constant column takes no bytes. The shard adds the rows to their groups once.

The driver is as above, with Kafka batches in memory, on CPUs of its own: 40 epochs of 500,000 events with nine flushes
each, one run of each build. Figures are ns per event in the best and the median epoch.

| | before the exchange | after it, without the store | parcel bytes |
| --- | --- | --- | --- |
| records, at f67224d | 117, 126 | 152, 166 | 32.4 |
| **blocks**, at 458a171 | 64, 69 | 150, 160 | 28.2 |

In the whole job, the two sides together went from 426 to 318 ns an event. I had expected to pay in bytes, with a quarter
more rows than records. Blocks are smaller, since a record also carries three lengths and its empty accumulators.

Records remain for what blocks do badly:

- Few keys, or a key with most of the rows. Those pass the 70%.
- Under two rows a shard between two flushes, and [under 128 in all](a-longer-log.md#each-change-by-itself). It was eight until blocks got
  [one layout and rows of a fixed width](write-path.md).
- Strings over 55 bytes, numerics beyond a long, and intervals.
- A shard that gets over 32,768 rows for one aggregate combines them into records first, which bounds its scratch memory.
