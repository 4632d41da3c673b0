# Top-N when the leaders are the hottest rows

**Problem.** `top_sellers` keeps the first 100 of 500,000 sellers. Tens of thousands of sellers change in each epoch, every change is a
retraction and an insertion, and a refund can drop any of the leading rows. A correct top-N must therefore be able to find the next row at
any time. The usual answer is an ordered table of all rows, and here three replicas pay for each of its changes.

**Today.** Each shard passes on only the changes before a threshold, and reads its input again if too few rows remain. One shard merges
those candidates, without an ordered table. The shards also [share a threshold](#a-threshold-for-all-shards), which cuts the candidates from
tens of thousands to a few hundred.

## What was measured

A throwaway program drove the operators over two real stores, a leader and one follower, with 256
shards. Orders came from 20 million items (Zipf 0.99) spread over 500,000 sellers, one in twenty a
refund: 5 million to start with, then 170,000 an epoch, which changed 78,000 sellers. Every form's
final sum of revenues equalled that of a plain sort.

The figures are milliseconds of the calling thread's CPU time for one epoch, the median of epochs
41 to 80. They leave out the exchange and the stores' background work. The total counts two
followers. The machine, a 32-core AMD EPYC, was busy (load about 45), so trust the ratios. An earlier
run agreed within a third on every figure.

| Form | Rows to the one global shard | Shards | Global | Sealing | One follower | Total | Deltas |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A. One ordered table | 155,000 | 2 | 167 | 54 | 174 | 570 | 2.7 MB |
| B. An ordered table in each shard, then a global one | 32,000 | 87 | 21 | 36 | 89 | 321 | 3.3 MB |
| C. A threshold filter in each shard, then an ordered table | 36,000 | 9 | 26 | 9 | 23 | 90 | 1.1 MB |
| D. The filter, then a log and one more filter | 36,000 | 7 | 2 | 1 | 2 | 15 | 0.9 MB |

## The choice

We chose D wherever it applies. That takes a ranking with no partitions, in `ROW_NUMBER` order and of at most 1,000 rows, whose input is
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

## A threshold for all shards

With epochs of 80 ms, D was the largest single cost of the write path. Its 40,000 candidate changes come in every epoch, however short.
A shared threshold cuts them to a few hundred. It was first left out because shards must be asked again within the epoch when it proves too
tight, and that takes two more stages in every epoch. They are nearly empty, and replace one in which a single lane worked for milliseconds.

1. Each shard's `CandidateFilter` runs as before.
2. `SharedThreshold` sees what they pass on. It picks a threshold among the rows that the epoch added, so it reads no other operator's
   state, and keeps a count of rows that are known to lie before it.
3. When it imposes a threshold, shards retract their candidates after it. When the count falls under the limit, it lifts the threshold, and they read their input again.
4. `CandidateMerge` gets the rows of 1 and of 3.

No table was renumbered, so released views take it up as they are. Each lifting asks for eight times the spare rows before the next try. It is
off while a view loads, since a shard that read its input again would then see rows that have yet to come.

| [The write path's driver](write-path.md), on a busy machine | before | after (310d69ac) |
| --- | --- | --- |
| Samples in the filters and the merge, ns for each event | 100 | 11 |
| Bytes of delta for each event | 22.6 | 19.1 |

It does nothing for `ORDER BY updated_at DESC`, whose new rows pass any threshold. There it first cost a sort and 256 messages in every
epoch, so it is now tried only in the 1st, 2nd, 4th and so on of the crowded epochs in a row. Clusters of over 512 shards still use the second filter instead.

Only some epochs now hold those two stages: see [rankings without lockstep](rankings-without-lockstep.md).

## Input that never retracts

A partitioned top-N over a stream needs only its leaders, since a row that has lost its place cannot
win it back. `AppendedTopN` stores just those. [Storing fewer keys and bytes](fewer-stored-bytes.md) has the figures.
