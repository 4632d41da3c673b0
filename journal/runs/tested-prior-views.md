# Testing views beside large writes, and coming back

## What held

Three nodes and a serving node ran for two minutes. One client replaced all 120,000 rows of a table again and again, in transactions that also changed a second table. Three of the eleven broke the key and were taken back.
Others meanwhile created, replaced, indexed and dropped a view, and added columns. A node was killed in the middle of a write.
Each gateway compared up to six answers in one query or transaction: the table by key and by index, sums, groups, an indexed copy, a ranking, views of views, a join of two such views, a plain view, and the second table with its view.
All 1,410 comparisons agreed, 937 of them during a write, and none was older than the last confirmed write. About as many more were refused, with a `lock_timeout` of 1 ms.

Nodes that were stopped or killed under 1.1 million events a second came back, and all answers that were checked were right.

## What broke

A node without `--memory` uses ZGC, but asked for the cache of classes by its budget. On a machine or container of 4 to 8 GiB it so made G1's cache, and never got its own.
The launcher now names the size. This was found by reading, and no test has it.

[Two causes of stale tables after a fault](../after-a-fault.md) showed in a trace.

## Left as it is

- The check for 2 GiB of spare memory counts only the node itself, and not others in its container.
- By the launcher's code, a cache is not made anew after a change of the JDK.

## Only read, or not tried

Pins, subscriptions, sinks and backups beside such views were only read. The cache was not tried on a read-only installation, through a kill or under a memory limit.
Whole replicas were not tried beside old pins.
