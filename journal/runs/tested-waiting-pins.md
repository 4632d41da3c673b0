# Testing pins that wait, last heartbeats and slow machines

A model that had not written these changes read them, and tried them on real nodes and in the simulation. It found no wrong answer and no lost write.

## What broke

**Traffic hides a bad link, and one stall of all disks hides a slow one** (R200). Both follow from [the allowance for load](../uneven-workers.md) and from `DiskStalls`, but the guarantees promised 2 s without exception. These are five simulated workers, of which one is struck for 23 s, with one seed:

| Fault | Beside it | Left out | Worst age from 4 to 20 s |
| --- | --- | --- | --- |
| Links that lose 5% | Nothing | Within 4 s | 0.19 s |
| | It receives 40 MiB a second | Never | 2.2 s |
| Links that add 0.2 s | Nothing, or 10 MiB a second | Within 4 s | 0.7 s |
| | 40 MiB a second | Never | 1.3 s |
| One narrow link | 40 MiB a second | Never | 0.9 s |
| Stops, or fsyncs of up to 1.2 s | 40 MiB a second | Within 4 s | 0.19 s |
| Fsyncs of up to 1.2 s, or stalls of up to 2 s | All disks stalled for 1.5 s, 5 s earlier | After 12 to 16 s | 1.7 s, or 2.05 s |

The traffic was rows of no generation, which count only by their size. Load could be kept from explaining distance, by bounding its allowance with `queuedNanos`. That was not tried: it would not help with loss, and only many loaded machines can show whether it names sound ones again.

## What held

- **Pins and idle transactions,** on three nodes of 1 GiB and a serving node. Each write replaced an eighth of 24,000 rows, under two indexes and a view. Pins got only one look-up by key before each fault: a kill, a SIGTERM, a pause, a lost disk, a kill and an orderly restart of all, a fourth node, and a drop with a replacement. About 1,400 answers equalled a model's. The oldest pin was still exact after 10.5 minutes.
- **Indexes' pages** were most of those answers: ranges, both directions, offsets of up to 5,000, keyset pages, and keys and bounds of up to 9,600 bytes, live and at pins.
- **A small disk.** One node of 1 GiB on 700 MB had three pins over 20 or 40 MB of rows that kept changing, and then another program filled the disk. Writes got `53000`, and all pins were exact. With 20 MB, the least free space was 309 MB, against 281 in 0.5.0. With 40 MB, writes were refused under the third pin already, which was not compared.
- **Writes across stalls.** Two of three nodes were stopped for 3 to 26 s, beside writes with and without timeouts. Each confirmed write was there once, each refused one never, and those with `40003` at most once. For five of those a look 20 s later was compared, and was final.
- **A last heartbeat.** Within 3 s of a node's end by SIGTERM, its open transaction held no epoch. Repeats of that heartbeat do not end the next process's lease, which `HeldEpochsTest` now checks.
- **A light source's own view,** in the simulation, trailed by up to 7.3 s beside a backlog that another view tied it to, as the manual says. Without the tie that was 1 s. It was fresh again 2 to 3 s after that view was dropped or the heavy source paused.

The existing tests that these changes touched are as strict as before.

## Not tried

Slow links and disks on real machines, the longer epochs at the main job's full load, replicas that have spilled, and a full disk in a cluster of several nodes.
