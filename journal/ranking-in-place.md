# Ranking groups where they are stored, and adding up hops by pane

**Problem.** Profiles of everyday pipelines are flat: no operator's own code takes a tenth. What a pipeline costs follows the number of keys
that it writes, since three replicas store each key and every one is a cache miss. Rankings of groups and hopping windows wrote or sent far
more than they need.

**Today.** A ranking reads its groups from the aggregate below it, and does not store them again. A hopping window adds up events once for
each step, or *pane*, and copies only those sums into its windows.

## The three patterns

| pattern | before | now |
| --- | --- | --- |
| The top few groups of each partition, by a sum | Each change went to the partition's shard, which stored the group again | The aggregate keeps its groups by partition and in order, and the ranking reads them again when it runs short (`RankedGroups`) |
| The same with `rank()` | Each change also moved a key of an ordered table | Only rows up to a bound reach the ranking (`Shortlists`) |
| A hopping window of up to 32 steps | Each event was copied for each step | Events are combined for each step, and the partial states are copied (`Panes`) |

Ordered tables also got cheaper for text. A leaf held the first 16 bytes of each key, and keys such as `category-12`, `SKU-0000012345` all
look alike in those, so each step of a search read a row. A leaf now holds the words that its keys share once, and the next 16 bytes of each.

## What was measured

A throwaway program ran each pipeline of `examples/fleet` on one thread over two real stores with 256 shards: 2 million events in epochs of
200,000. The figures are nanoseconds of CPU time for each event, the leader's plus twice a follower's, and the better of two rounds. They leave
out Kafka, the network and checkpoints. The machine had a load of 30 to 60 on 32 CPUs. The second run before and the run after were side by side.

| pipeline | before, two runs | after | bytes sent for each event | bytes of delta |
| --- | --- | --- | --- | --- |
| `top_earners` | 2,378 and 2,784 | 1,717 | 65, then 31 | 48, then 25 |
| `tied_earners` | 4,379 and 4,566 | 2,789 | 63, then 31 | 58, then 31 |
| `demand`, a hop of 30 steps | 3,133 and 3,882 | 570 | 201, then 15 | 9 |

The bytes are exact. The change to the leaves was not timed by itself. Before it, searches of ordered tables were 6% of the back office's CPU time.

## What it costs

- A partition's groups now lie in one shard, where only its ranking did. That shard got every change before too, but now it also adds up
  the events. Distinct aggregates are too much work for that, and stay spread. A cluster with one hot partition was not timed.
- A `rank()` whose leaders all fall behind a very large tie takes in that tie within one epoch. Its output is paced, and that is not.
- `dense_rank()`, and a ranking over another view or a join, store all rows as before.

## Options that were not built

| option | why not |
| --- | --- |
| A log of changes for each partition instead of keyed losers | It writes one key for each partition and epoch, but three times the bytes, and summing a large log is a burst. |
| A list of leaders for each partition in each of the aggregate's shards | With 300 partitions and 256 shards, nearly every group leads its own list. |
| A stored aggregate for each step of every hop | Its output can be retracted, so extremes and rankings above it would keep everything. Combining stores nothing. |
| Dropping an aggregate's old and new row if a reader's columns are equal in both | A join nets them already, for about 3% of the back office. |

## Wrong guesses

- We expected the compiler to be the back office's largest cost, as in release 0.1.0. After a new cluster's own warm-up and 15 s of the job it was 9%.
  Its time is spread over 3,600 methods, and a third of it compiles a method again.
- We expected a fixed cost for each shard and task to dominate short epochs. Seven pipelines cost about twice as much for each event in epochs of 8,000
  events as in epochs of 200,000, but the profile has the same shape: fewer events share a key, and each table's memory has left the cache.
