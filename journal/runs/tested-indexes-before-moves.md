# Testing the indexes that are built before moves

A model that had not written [this design](../indexes-before-moves.md) read it for counter-examples, and ran the fault checker once. **It found no wrong answer.**

## Read

| An index that was built ahead meets | Why it holds |
| --- | --- |
| A rollback | It is built from a committed epoch. Unused, it goes with the generation. Once used it has no steps to undo, so another token has it built anew. |
| Later deltas | The token covers every new chunk. Repeated rows are left out of both the token and the catching up. |
| A round of cleaning, or dropped chunks | It is refused if a chunk that it lacks is gone. Otherwise it has more rows than it needs, and folds up to the log's horizon. |
| A move to the trees and back | The rows come back as new chunks with a token that follows on, so they could count twice. But a shard stays in the trees for a minute at least, an unused index is forgotten 5 s after the last request, and the leader's first turn in the trees clears it. |
| A withdrawal during a slice, or after the move | The memory is emptied when it is closed, and not once the leader has claimed it. |
| A second move, or a replacement | A lost lead forgets its jobs, and the first delta as a follower discards the memory. A replacement that keeps the table keeps the window. |

The quick paths for keys were read too. A short text's word stays within the bytes reserved for it, also inside arrays, and JSON uses the exact path. Numerics of an odd or zero scale take the general path. Huge ones are not taken for NULL.

## Run

    bin/tidemark check local --ordered --rate 3000 --faults 8 --kinds rolling-restart,kill,kill-leader,pause,drain,join

It had four CPUs, shared with other work, so that the lanes waited seven times as long as they ran. It got through a kill, a pause, a drain, a join and a kill of the leader, and **stopped there, since the tables were not fresh within 60 s**.
Every check of answers held, among them 27,631 of frames and as-of joins, 440 of backfilled frames and 1,210 of indexes. **The checks of time failed:** freshness, recovery, subscriptions, allowed errors and planned changes.
The examples that were read were all refusals for staleness or backlog. So this run does not show that planned moves refuse no reads.

## Not tried

A rolling restart, a run on enough CPUs, serving nodes, backups, nodes whose indexes are at their limit, and the scripts of the known issues.
