# Views in a small heap

**Problem.** With `--memory 1g` a node has a heap of 256 MB and, on a large machine, 11 lanes with two dataflows each. About ten views with
subqueries, over tables of a few rows, ended in `OutOfMemoryError`. Every dataflow built every operator at once, a join alone took some 90
KB of fixed arrays, and nothing ever shrank.

**Today.** Operators keep their state in the store and hold only scratch memory, so any of them can be dropped between two uses and made
again. A lane keeps only as many as a budget covers. [Sizing work before it is read](sizing-by-worst-case.md) later added bounds for rows
that grow.

## The rules

- A lane makes an operator when rows first reach it (`ScratchPool`). All lanes share a budget of a sixth of
  the heap. An operator that it does not cover is dropped after each use.
- Sizes are estimates: 8 KB, and 160 bytes for each row of the largest input. So that a wrong
  estimate or a burst cannot last, a lane drops everything after 256 flushes.
- More than 32,768 records for one node run in passes, split by key.
- A building view loads 2 MB of a shard's table in an epoch (`BackfillScan`). Users' tables lie in one
  shard, and used to be loaded whole.

300 views with three subqueries each, on 22 dataflows with a heap of 256 MB, left 17 MB of live heap
before any rows and 74 MB after 11 epochs that touched them all. That was a throwaway program
without a store.

## Considered, not built

| option | why not |
| --- | --- |
| Soft references | The collector would decide, and only when the heap is nearly full. |
| Evicting the least recently used | Each shard visits the operators in the same order, so all of them would be evicted. |
| One pool of operators for all lanes | A view with a few hundred changes an epoch is busy on every lane, so it bounds nothing. |

## An epoch's output

It waits on the heap for its next stage, so operators that can emit far more than they get [work in steps](bounding-bursts.md).
