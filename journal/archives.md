# Long pins

**Problem.** A pin keeps an old epoch readable for at least ten minutes, and was meant to cost only the rows that change meanwhile. But
under the main job nearly every row changes within two minutes. A pin therefore kept almost a second copy of the data in memory, and every
checkpoint wrote that copy again.

**Today.** A new pin is served from the undo log. If it lasts, each replica takes one checkpoint at the pinned epoch and keeps that file as
the pin's archive. Replicas that are small, change slowly or are short of memory still save old versions of rows instead.

## What a new pin costs

Archives made an old pin free, but a new one still cost 45 CPU seconds over 35 s at the full load: 9% of all CPU time went into saving
versions, and 12% into two rounds of checkpoints that merged them. A scan that outlasted the floor paid at the same rate.

| option | cost | verdict |
| --- | --- | --- |
| Keep the replica's segment and the log up to the pin, and build the archive at the first read | Nothing at first; about 5 CPU s if all is read (estimated) | Not built. The log is shared and as large as the live rows, so one pin takes two copies of disk and breaks the bound of three times. Restarts and transfers would need a second kind of base. |
| Hold the floor for longer | Memory for every change, on every replica, for as long as any scan runs | This was the rule up to 2.5 s. It is gone, since each replica now decides for itself. |
| **Hold each replica's horizon at the pin, then checkpoint there** | Undo log up to half of the rows' memory, and one round of checkpoints, about 6 CPU s (estimated) | Chosen. The files keep their format: the manifest names that segment twice. |

The wait ends when keeping the undo log has cost about as much as the checkpoint will, so pins and scans need not be told apart.

- The first version let small replicas wait for a share of the node's budget. The log cannot be trimmed past a horizon, so a small store's
  files grew to 4.3 times its rows, and `SpaceTest` failed. Small replicas now begin to save versions at the same limit as large ones.
- I measured the undo log by the difference of two positions. Positions skip 64 KiB with each small block, so small replicas never waited.
- **It is not free.** On the slower of our two kinds of machine, with its 8 cores already full, all replicas reach their limit about 10 s after the pin and write
  together. In six runs, the rate in those five seconds was 1.7 to 2.6 million events a second, against 2.3 to 3.4 in the five before.
  The old design was not timed beside it with a pin. The limits now differ from replica to replica, between 3/8 and 7/8, to spread that work.

## Versions in memory, or a file for the pin

`StoreBenchmark FOLDER 300 pin` at ad0b215. The second column has `LIVE_BYTES_PER_PINNED_BYTE` in `Archives` set to 0, which is the design
before 73f0746. The three ran at the same time on five CPUs of an AMD EPYC virtual machine, once.

| | No pin | Versions in memory | Archive (chosen) |
| --- | --- | --- | --- |
| Memory at the end, GB | 2.99 | 5.91 | 3.36 |
| Leader's seal, ns for each changed row | 4 | 34 | 19 |
| Follower's apply | 62 | 95 | 79 |
| Log and compaction | 55 | 91 | 76 |
| Bytes written for each changed row | 41.6 | 53.6 | 46.5 |
| Segments at the end, GB | 1.17 | 2.10 | 2.35 |
| Scan at the pin, ns a row | | 43, 39 | 42, 32 |

The times include the epochs before the archives were written. An archive costs a tenth more disk, because it also holds the rows that
never changed. Pins cannot share rows either: six epochs took 7.4 times the live rows on a cluster. Before archives, five took 6.4 in
`PinnedDiskBenchmark`'s simulated time, so there was little to share.

## The runs at the standard load

**The first was given up after 13 minutes.** Three gateways and the coordinators shared one machine of 4 CPUs, which was 90% busy, a
fifth of it with the network's tunnel. Ingest kept up, also through the kill. But at times half of the point queries were refused, and
scans of pins had started over 28 times and were piling up. That was my sizing, so the second run had twice the CPUs for gateways.

**[The second](runs/release-0.1.0-storage.md#pins-at-the-standard-load) met every target for the disk, and lost one rescan.** A pin lasted 12
minutes, and the last rescan begins at 11. The other four took 28 to 49 s. This one was refused with `53000` after 15 s, began again,
and got `72000` between two tables. No promise was broken, but a job that is reading a pin should not lose it.

| Option | Verdict |
| --- | --- |
| A longer life | It only moves the edge, and forgotten pins hold their disk for longer. |
| Let the benchmark renew its pins | Every user would have to do the same. |
| **Keep a pin until a minute after a gateway last held its epoch** | Chosen. A running statement keeps those versions anyway, so this costs a minute. |

On a real node, a pin that was read every 35 s was still there after 13 min 50 s and lapsed within a further 45 s, while an unread one was
gone at 12 minutes.

Gateways report what they hold with their heartbeats, so a pin that sees only quick point reads may still lapse at 12 minutes.

While pins were scanned, the gateways refused 1.8% of the run's point queries, though the one that I looked at was at most 68% busy. In
the worst minute lag stayed under 0.8 s, which points to the throttle's rule about long rounds. [A queue](admission.md) has since replaced that throttle.
I did not profile it, or measure it again at this load.

## Small stores

At the time of these runs the log could always hold 15 s of changes, and [it may now hold 20 s](write-path.md#the-logs-size). At the
standard load, 15 s are about 0.7 of the live rows. With fewer rows for the rate it is more, and the limits of two and three times do not
hold. An early run with 1 million keys at 50,000 events a second reached 2.2 and 3.1, and the run at a tenth of the standard size 2.08 and
3.23. I expected the latter to scale with the standard load and pass. My guess is that its epochs combine fewer events into one changed row,
so that 15 s of log weigh more; I did not check. A shorter floor would meet the limits there, for [more
writing](eviction.md#a-floor-for-the-log) in every small store.
