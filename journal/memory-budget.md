# Keeping a node within `--memory`

**Problem.** A node must stay within its `--memory`, but that budget had been checked only inside the store.
`bench large-state --memory 512m`, the first run through SQL on small nodes, lost a node to heap exhaustion after 18 s, and a second one
half a minute later. The stores held up to 186 MiB of their 128.

**Today.** A quarter of the budget is the heap, and 256 MiB and 1/32 of the budget are reserved for the JVM itself. The store gets the rest,
and at least an eighth. An epoch's input is at most 1/128 of the store's share, and less while the store is short of memory.

## What a process takes

Native memory tracking, beside the heap and the store:

| MiB | 512m, under a backlog | 10.7g, main job, with G1 |
| --- | --- | --- |
| Collector's tables | 55 | 107 |
| Network buffers | 44, later 14 | 79 |
| Compiled code, classes and symbols | 79 | 134 |
| All that is tracked | 203 | 337 |
| Not tracked: mapped libraries; what `malloc` keeps | 26; 30 | 29; not measured |

The first reserve for the JVM, a fixed 320 MiB, was too little for a large node. For a small one, the store's floor of a quarter made the parts add up to
576 MiB of 512. The reserve is now 256 MiB and 1/32 of the budget, and the floor is an eighth.

## Epochs were sized by time alone

A lane could read 400,000 events an epoch however small its node. Those rows wait on the heap as parcels, deltas and log records,
for up to three epochs. Then they lie in the store, where nothing that changed in the last 1.4 s can be evicted. Pressure reached the
sources through the leader, several epochs later, and scaled a budget that was many times too large.

| Step | Rows, three nodes of 512m | Largest store, MiB | Largest node at its peak, MiB |
| --- | --- | --- | --- |
| Before | died before 23 million | 186 of 128 | 530 when I looked |
| An epoch's input is at most 1/128 of the store's budget (f7df602) | 30 million | 133 of 112 | 450 |
| The same | 200 million | 136 of 112 | **519** |
| That bound shrinks with the node's own pressure; 1 MiB chunks for Netty (e1d555f) | 25 million | 115 of 112 | 477 |
| The same, at f0154f2, two runs | 200 million | 139 of 112 in one; not recorded in the other | 452, 464 |

The bound does not bind on large nodes: it is 58 MB an epoch at 10.7g. The short run made me think that the first step was enough.
Filters fill their share only after a hundred million rows, and that used up the slack.

The store's budget is kept by feedback, not by refusing allocations, so it is passed for moments, by up to a quarter in a store this small. The JVM's
reserve has room for that.

## Why tiny nodes are slow

At 512m the store gets 112 MiB for 5.4 GiB of rows. Filters take a third, and the last 1.4 s of changes another. An eviction then
writes about 2,000 rows, and creating and syncing those files was a fifth of the CPU. The rate is whatever keeps the recent changes
small enough, about 200,000 rows a second. Six nodes of 1280m took in a billion rows at ten times that rate, and peaked at 1,152 MiB.
