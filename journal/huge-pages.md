# Huge pages for the heap, and what else was left

**Problem.** After [the shorter loops](shorter-loops.md) the main job took 0.80 of release 0.3.0's CPU time, where the aim is 0.6. At 100,000 events a second a
cluster took two cores, where the aim is one. We took the work for each shard and epoch for the largest item left.

**Today.** ZGC's heap has huge pages, scans read packed fields directly, and a shard's epoch does a little less. No format has changed.
The whole job was not timed with these changes alone. By arithmetic they take 3 to 6% off it, so **both aims are still missed**. We found no design that reaches them and keeps the promises.

## How it was measured

A throwaway driver ran views over 256 shards of a leader's and a follower's real store, on a busy Intel server. Each build had a class loader of its own, and
they took turns epoch by epoch on one thread. Equal code then mostly agrees within 2%. For options of the JVM, processes took turns on one CPU instead.
The write path counts two followers. Its epochs had 200,000 events for the full load, with 3 or 4 million keys, and 8,000 for the light one.

Huge pages were compared within a cluster, whose nodes got different options. That is rougher, since one node also leads and one has shard 0.
In both clusters at 100,000 events a second, the node without huge pages was the leader.

## What each change gains

| change | gain by itself |
| --- | --- |
| The node asks for huge pages under ZGC's heap with `MADV_COLLAPSE`. The heap is shared memory, which most kernels otherwise leave in small pages. | Lanes took 0.91 and 0.92 of their time in two clusters at 100,000 events a second, and 0.94 and 1.00 in two at 200,000, there with the next changes too. In the driver 0.94 to 0.97. Gateways gained nothing that we could see. It costs up to 1.7 CPU s for each GiB, once. |
| Counts, sums and extremes of packed groups are read from their fields. They went through accumulators, in about ten passes. A thread's scans share their arrays. | A scanned and decoded row took 59 ns instead of 68, and 61 instead of 91 in small tables. |
| The oldest epoch leaves a replica's chain without a copy, its runs are visited only if they have deleted something, and an empty grouping table is left alone. | With the change above, which a top-N's input also uses, the light write path takes 0.93 to 0.95. At the full load it is within the noise. |
| Blocks' bounds are checked once, and a key's home is found as it is hashed. | About 1% of the full write path, which is near the noise. |
| The store's reads and writes of memory are inlined on rare paths too. The compiler leaves a call wherever under one row in 118 goes, and the loop then keeps its values on the stack. | Scans take 0.79 to 0.88, and the write path 0.98 to 1.00. |
| A long value's patch passes over 64 unchanged bytes at once. A short list of distinct integers is searched, and no longer spread into a bitmap for each new value. | Two rankings of whole orders, distinct counts and an aggregate on text keys take 0.92 to 0.94 together. Two thirds of that is the lists. |

## What failed

| idea | result |
| --- | --- |
| Huge pages for the C library's arenas and the classes' metadata too | Lanes took 0.217 cores against 0.219. |
| Generational Shenandoah, which gets huge pages by itself | Half of the gain, and its timers took that back. |
| The JVM's own limits on inlining | Perhaps a tenth of the light write path, nothing at the full load or in the gateway, and twice the compiler's time. |
| Inlining on all rare paths, by `MinInlineFrequencyRatio` | No more than naming the store's helpers, and 8% more compiling. |
| Fetching all lines of wide rows ahead, and their room in the undo log | 1.01 to 1.03 |
| Fetching the addresses of a table's blocks ahead; dealing rows to shards unchecked; a method for each loop of the tuples' encoder | Within the noise |
| Comparing integers without a jump, with an unchecked walk of the hash index | Scans took 1.13. The two were not tried apart. |

## What is left

- **The work for each shard and epoch has no large part.** At the light load a leader takes 69 µs for it and a follower 24. Waiting for rows is a tenth of that, and no other method
  has over 3% of the leader's time. It is some hundred short loops, each of which runs for a few rows. Only fewer shards remove it, and a cluster cannot gain shards later.
- **The loops for each row are bound by instructions.** A quarter of their time waits for memory. Their machine code has 40 to 120 instructions a row and no calls,
  and about a sixth of those move values to the stack or back.
- **A point query is two fifths kernel** in the gateway's loop, and a tenth look-ups in the store. No other method has 1.5%.
- **Memory order** would spare a scan or a checkpoint about 13 ns a row, which is 2% of the job by arithmetic. It needs an unsorted kind of segment, and was not built.
- **Decoding** a backlog is 49% JSON and 32% lz4. Neither was changed.

I expected sealing, log records and versions to be most of the work for a shard. They were a ninth of the light write path. The rest is the operators themselves, on batches of about ten rows.
