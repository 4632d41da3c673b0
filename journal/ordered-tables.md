# Keeping joins, top-N and expiry out of ordered tables

**Problem.** Joins and partitioned top-Ns kept each row under a key of its own in an ordered table. Adding or removing such a key costs
several times what a put into a hashed table does. All three replicas pay that, and each probe of a join was a scan.

**Today.** These operators pack a key's rows, or a partition's leading rows, into one value of a hashed table. Only large keys go to an
ordered table. Later steps [stored less again](fewer-stored-bytes.md) for input that only grows, and [ranked groups in
place](ranking-in-place.md).

## What was measured

A throwaway program ran each view on one thread over two real stores, a leader and a follower, with
256 shards. An epoch had 100,000 orders (items by a Zipf law), 100,000 payments (2 million cards) and
4,000 changes of a catalog of 4 million items in 2,000 skewed categories.

The figures are milliseconds of the thread's CPU time for an epoch, the median of epochs 31 to 60:
the leader's plus twice the follower's. They leave out decoding, the network and the stores'
background work. Each is one run, on a 32-core AMD EPYC at a load above 100, so differences under a
fifth mean little. "Before" is the operators of commit 37e5b8a.

| view | before | after | what changed |
| --- | --- | --- | --- |
| `item_stock` and the catalog alone | 30 | 31 | nothing; the next two include it |
| `best_sellers` | 508 | 151 | buckets, lists and a reserve |
| `shelf` | 310 | 246 | buckets |
| `unpaid_by_seller` | 278 | 199 | buckets, and paid orders are forgotten |
| orders joined with payments | 261 | 179 | buckets |
| the latest payment of each card | 855 | 457 | lists |
| each seller's 10 dearest orders | 396 | 328 | lists |
| `card_velocity`, over 5 seconds | 188 | 184 | nothing |

## The choices

- **Buckets** (`BucketTable`). A key's rows are one hashed value up to 256 bytes, and then move to an
  ordered table. This also replaced a separate table for unique keys.
- **Lists** (`ListedTopN`). A partition's leaders are one hashed value.
- **A reserve.** Rows that can be retracted are stored under their partition and unique key, not in
  rank order, so a change is a put in place. The price is that a list which runs short reads its
  whole partition. A huge partition that keeps losing its leaders, as a queue does, is the bad case,
  and was not measured.
- **Chunks** (`ChunkTimerTable`). Appended rows that expire within one second share an entry. Rows that
  can be retracted keep an entry each, so that an update frees its old one. The two were not timed
  against each other.
- The rows of a `now()` filter wait in the shard of the aggregate or join that reads them. That saves
  an exchange, and after an outage they expire one shard at a time. A group key with few values then
  puts all waiting rows into few shards.

## A wrong guess

We expected buckets to remove most of `shelf`'s cost. They removed a fifth; the rest was not profiled.
