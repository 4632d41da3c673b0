# The launcher's builds and JVM options

**Problem.** `bin/tidemark` rebuilds the program when its sources have changed. Meanwhile nodes from an earlier call may still be loading
classes from their jars, and Maven may be testing in the same checkout. The launcher must also choose JVM options that suit both tiny and
large nodes.

**Today.** Each version of the sources is built in a copy of its own. Nodes of 4 GiB or more use ZGC, and smaller ones G1. Tiny nodes run
without the optimising compiler. The other nodes' compiler options come from [a later comparison](main-job-cpu.md#options-of-the-jvm).

## Builds

| option | drawback |
| --- | --- |
| Build in place | Rewrites jars under running nodes. A quick build also leaves classes that a later `verify` takes as checked. |
| Build in place, then copy the jars | Protects the nodes, but still races with Maven's own run. |
| Build each version of the sources in its own copy (chosen) | Always a full build. |

Only the last was built. On an early and much smaller source tree, its build took 5 s on a busy 32-core machine (31 s of CPU)
and 7 MB. `cluster down` on three idle processes took 0.5 s in all, the checksum of the sources included. Three calls at
once made one build. Tests set `TIDEMARK_BUILD` to the checkout, and so build nothing.

## Collector

One run each of 50,000 point queries a second over 8,000 connections, with a 1 GiB heap and no ingest, at a load of about 30
on 32 cores:

| collector | longest pause | node's CPU for each query |
| --- | --- | --- |
| G1 with a goal of 10 ms (chosen at first) | 12 ms, in the one young collection logged during the run | 44 µs |
| ZGC | 0.05 ms | 47 µs |

G1's pauses are too rare here to reach the 99th percentile, and CPU is the scarcer thing. The gap in CPU is within this
machine's noise, and under ingest G1's pauses did reach it. Nodes of 4 GiB or more now use ZGC (66dc07c).

## Tiny nodes and the optimising compiler

With three nodes, a broker and the fault checker on two processors, the cluster often missed its
limits on freshness and recovery after a restart, though never an answer. Seven runs of each option:

| Nodes' option | Runs that kept every limit | Longest until healthy |
| --- | --- | --- |
| none | 4 | 36 s |
| **only the quick compiler** | 7 | 19 s |
| compiler threads at nice 10 | 0 | |
| the optimising compiler's thresholds times 20 | 4 | |

So nodes with at most 1 GiB on at most two processors use only the quick compiler. What that costs
their peak rate is not measured.
