# Shipping the rows of sketches

**Problem.** A lane adds up an aggregate's rows before it sends them, whenever that saves 70% of them. For `approx_count_distinct` it saves nothing: a group's partial state is its hashes, or 16 KiB of registers.
In `closed_minutes` a lane has some hundred rows for a group, and made a hash set of them, only for the shard to take it apart.

**Today.** A lane ships the rows of such an aggregate unless it has 2,048 for each group. A few very busy groups are still added up first, so one shard never gets all events. Stored sketches did not change.

The real dataflow ran `closed_minutes` over a leader's and a follower's store, on one thread of a busy virtual machine. The figures are CPU ns an order, with two followers and three replicas' files, and no network.
Old and new ran side by side, and gave the same rows.

| Orders a second | Change | Before, three rounds | After |
| --- | --- | --- | --- |
| 190,000 | Ship rows, encode them by the batch, and merge registers a word at a time | 741, 685, 732 | 805, 793, 792, with a profiler attached |
| 750,000 | The same, and hashes wait in a list at the shard | 604, 566, 518 | **375, 396, 419** |

We expected shipping alone to gain. It only moved the hash sets to the shard, whose groups start empty in each epoch and meet their stored registers last: the lanes' part fell from 280 to 160 ns, and the leader's rose from 235 to 357.
A group's hashes now wait in a plain list until then, and the stored registers are taken over without a merge. Queries have no stored registers, and keep no list.

The cast of `unit_price` to a double, for the percentile, was then the largest item at 6%. It now divides two exact doubles where it can. That came after these runs.
The limit is about 100 ns, for shipping a row of 15 bytes and one register and one bucket in the cache. What is left is spread over the expressions, the exchange, and reading and writing each group's histogram in every epoch.
