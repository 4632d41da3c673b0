# Top-N when the leaders are the hottest rows

## The problem

`top_sellers` keeps the first 100 of 500,000 sellers. Tens of thousands of sellers change in each
epoch, every change is a retraction and an insertion, and a refund can drop any leader. A correct
top-N must therefore be able to find the next row at any time. The usual answer is an ordered table
of all rows, and here three copies pay for each of its changes.

## What was measured

A throwaway program drove the operators over two real stores, a leader and one replica, with 256
shards. Orders came from 20 million items (Zipf 0.99) spread over 500,000 sellers, one in twenty a
refund: 5 million to start with, then 170,000 an epoch, which changed 78,000 sellers. Every form's
final sum of revenues equalled that of a plain sort.

The figures are milliseconds of the calling thread's CPU time for one epoch, the median of epochs
41 to 80. They leave out the exchange and the stores' background work. The total counts two
replicas. The machine, a 32-core AMD EPYC, was busy (load about 45), so trust the ratios. An earlier
run agreed within a third on every figure.

| Form | Rows to the one global shard | Shards | Global | Sealing | One replica | Total | Deltas |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A. One ordered table | 155,000 | 2 | 167 | 54 | 174 | 570 | 2.7 MB |
| B. An ordered table in each shard, then a global one | 32,000 | 87 | 21 | 36 | 89 | 321 | 3.3 MB |
| C. A threshold filter in each shard, then an ordered table | 36,000 | 9 | 26 | 9 | 23 | 90 | 1.1 MB |
| D. The filter, then a log and one more filter | 36,000 | 7 | 2 | 1 | 2 | 15 | 0.9 MB |

## The choice

D, wherever it applies: no partitions, `ROW_NUMBER` order, at most 1,000 rows, and input that is
stored in the same shard or never retracts.

- `CandidateFilter` stores a threshold and the rows before it as one value. Any other change costs
  one comparison. When too few candidates remain it reads the shard's input again. That never
  happened in these runs.
- `CandidateMerge` appends the shards' candidates to a log, sums the log up when it has grown to
  four times its rows, and runs the same filter over it. Only about 120 rows are ever sorted.

A, B and C are compositions of `TopNOperator`, which stays for ranks and large limits,
so no losing code had to be removed.

## Wrong guesses

- We expected the filter in each shard to finish the job. But 256 shards with 100 leaders each hold
  25,600 rows, and under skew these are the very rows that change: nearly a quarter of all changes
  get through. In C the global table was nine tenths of the cost. That led to D.
- The first sketch of the filter stored only a threshold and a count. It would have had to read the
  input to tighten the threshold too, which `ORDER BY updated_at DESC` needs in every epoch. It was
  not built.
- A queue, whose first rows are always the ones to go, drains any fixed reserve at a steady rate. So
  the reserve doubles with each rescan, up to 4,096 rows, and shrinks again on each tightening.

## Many shards

With 4,096 shards, each shard's first hundred rows are all sellers, and all their changes went to one shard. Above 512 shards the
candidates therefore pass one more filter, in the square root of the shards (de502ab).

## Not built

A threshold shared by all shards would cut the 36,000 rows to a few hundred. When it proves too
tight, though, the shards must be asked again within the epoch, and that adds stages to every epoch.

## Input that never retracts

A partitioned top-N over a stream needs only its leaders, since a row that has lost its place cannot
win it back. `AppendedTopN` stores just those. [fewer-stored-bytes.md](fewer-stored-bytes.md) has the figures.
