# One pool of memory

**Problem.** In 0.3.0, 23 calls of `Runtime.maxMemory()` gave about 30 shares of the heap, each with its own counter. Clients alone
could take 93% of a small heap within their limits: a third for queries, a quarter each for sessions and for writes in flight, and the
caches. `HeapGuard` failed a view once the heap was 60% full, whoever had filled it. The counters were static, so all nodes of a
simulation shared them. This was found by reading, and not from a failure.

**Today.** `Platform.memory()` gives each node a `NodeMemory`, which is a tree of `MemoryPool`s under the heap. Clients can reserve
at most 58% of a worker's heap, caches included. The operators of views do not reserve from it yet.

## The pool

A pool has a floor and a limit, and charges its parent the greater of its floor and its use. That makes the floor a guarantee without any
further rule. Reserving is one atomic addition for each level, and stops at the first level that is below its floor. Small queries
still reserve nothing.

| Option | Verdict |
| --- | --- |
| Fixed shares that add up to the heap | Every limit would shrink by about half, and statements that work today would be refused. |
| One counter with no floors | One heavy query could end connections, which close when their buffers are refused. |
| A lock for the tree | It would remove the brief false refusals between threads that race at a limit, but every message takes this path. |
| **Floors, and limits that may add up to more** | Chosen. The floors and the headroom leave exactly the queries' third, so each old limit can still be reached alone. |

**Wrong guess.** The first layout gave the dataflow three eighths and clients half. With queries at their limit, that left sessions
about 15 MB of a 256 MB heap. A floor of a quarter leaves them 32 MB.

## Views and clients

`HeapGuard` now applies its 60% to the heap less what clients have reserved. With clients at their most, the rest may thus fill 30% of the
heap before a view is refused, where it was 11%. Memory that a query takes without reserving it still counts against a view.

Granting a view its floor by reservations alone was considered and not built. Parcels in the exchange, deltas on their way to replicas
and checkpoints reserve nothing, and only the measurement sees them. Without it a shortage would end the node instead of stopping a view.

## What is left

Ten of the 23 calls are gone and one is new, so 14 are left. The 13 old ones give 20 shares.

| Where | Calls | Shares | What they are |
| --- | --- | --- | --- |
| `NodeMemory` | 1 | | The root |
| `MemoryLimits`, `Feeding`, `Allowance`, `FanOutBudget` | 6 | 8 | Scratch memory and bursts. Their budgets belong to a `DataflowPlan`, which nothing closes, so they would leak from a node's pool. |
| `HeapGuard` | 1 | 5 | When a view is watched, and what it may send and store |
| `RowLimits`, `BufferMeter`, `KernelStep`, `WriteBudget` | 4 | 5 | Limits on one row, batch or transaction |
| `Scratch`, `Output` | 2 | 2 | Sizes of buffers |

Two calls of `System.gc()` still decide something.

- `HeapGuard` needs it until parcels, deltas and scratch memory reserve from `NodeMemory.dataflow()`.
- `QueryVectors` needs it because nothing tells when an operator lets a vector go. Counting each until its query ends would refuse long
  scans that hold little.

The cost to the main job has not been measured.
