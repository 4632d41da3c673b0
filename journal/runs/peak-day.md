# The peak day

**Problem.** Features that pass their own tests break where they meet. `bench peak-day` runs them all at once, and had never run at full size.

## The run at full size

[Performance](performance-up-to-0.5.0.md#the-peak-day) has the setting. The engine never kept up. These were its busiest threads, in cores:

| Threads | Before any phase | Pin, COPY and restart | Spike | The main job alone, on three nodes |
| --- | --- | --- | --- | --- |
| Lanes | 8.1 | 6.3 | 2.8 | 2.7 |
| Gateways, and their reads from other nodes | 4.8 | 5.0 | 9.3 | 1.6 |
| Backup | 1.7 | 0.7 | | 0.4 |
| Compaction | 1.2 | 1.9 | | 0.3 |

The lanes took those 8.1 cores while the main job advanced at a third of its rate.

- **`critical` does not rank sources (B42).** It keeps a view from being left behind by the other readers of its source. The fraud rules have a source of their own, and a lane
  shares its budget among all sources alike. Letting critical views' sources go first would leave the others to Kafka's retention, and it was [built only after this run](../critical-sources.md).
- **A fourth node seems dear.** With three, every gateway has every shard. With four, a quarter of the reads cross the network. The dashboards' queries are in the same figure, and were not measured apart.
- **The disks** held 13 GiB after 45 s, 28 GiB when the pin began after 135 s, and 55 GiB after 300 s. The backup took about 20 GiB more.
- The replacement ended after 70 s. The COPY lost its gateway to the kill, and its second try got `53000` once the disk was nearly full. The rolling restart did not end within five minutes. No backfill of the hopeless view ended in time.

## A benchmark that survives its subject

A long run is worth most when the engine fails it, so the figures must not depend on the checks.

| What went wrong, or would have | Remedy |
| --- | --- |
| Kafka deleted events that a slow source had not read, and it stopped. Keeping all would fill the disk. | Retention follows the readers, and the load ends before space does. |
| One failed or endless check lost the whole report. | Each step has a time limit and a verdict of its own. |
| The fraud rules' model would replay 1.35 billion orders on one thread. | Partitions are generated side by side, and then each rule has a thread. |
| An interrupted rolling restart left outdated process ids, which passed for deaths. | They are read again after a failure too. |

A restored cluster reads on at once, so no client can hold the restored epoch itself. The drill checks the first epoch that answers against its offsets. The tables have no writer by then, so they show the restored epoch.

## What the bug fixes after 0.4.0 cost

These runs are **shorter and smaller than the full size**: 200 s instead of 1,800, with a fifth of the rate, keys and connections, on three nodes. They do not show that the full day holds.

    bin/tidemark bench peak-day --rate 500000 --seconds 200 --warmup 40 --keys 4000000 --connections 1600 \
      --engine-cores 22 --memory 16g --retention 45 --patience 480 --seed 1 --dir "$DISK" --kafka-dir "$RAM" --backup-dir "$RAM"

`$DISK` is an empty temporary folder, and `$RAM` one in shared memory. Release 0.4.0 (5b9c50d9) and fae80779 ran in turn, three times each, on a virtual machine with 32 AMD EPYC cores and 128 GiB.
Its host was shared: in the third pair its CPUs waited 337 s and 206 s for the host's, and in the other runs 6 to 28 s.

| | 0.4.0, run 1 | Run 2 | Run 3 | fae80779, run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Events/s | 499,979 | 500,110 | 499,904 | 499,760 | 500,137 | 499,846 |
| CPU seconds per million events | 22.39 | 21.44 | 21.69 | 22.51 | 22.60 | 23.01 |
| Most memory, GiB | 24.8 | 24.6 | 24.5 | 24.8 | 24.6 | 24.7 |
| Freshness p50 / p99, ms | 160 / 7,975 | 153 / 7,095 | 164 / 9,199 | 158 / 8,175 | 159 / 8,567 | 167 / 8,951 |
| Its p99 outside all phases, ms | 239 | 233 | 272 | 244 | 264 | 250 |
| Fraud views' staleness p99, s | 12.6 | 10.4 | 14.6 | 12.6 | 13.8 | 13.6 |
| Queries p50 / p99, ms | 0.78 / 9.27 | 0.73 / 7.49 | 0.92 / 11.18 | 0.82 / 8.26 | 0.85 / 9.46 | 1.09 / 12.06 |
| Point queries' p99 outside the spike and faults, ms | 5.2 | 4.6 | 7.6 | 4.5 | 5.1 | 5.3 |
| Refusals | 0 | 0 | 0 | 2 | 0 | 3 |
| Queries lost with their gateway, of 2.3 million | 414 | 501 | 465 | 473 | 339 | 372 |
| Restore: lost / answered after, s | 1.4 / 40.4 | 2.0 / 40.1 | 2.6 / 46.8 | 3.2 / 40.1 | 1.3 / 40.8 | 0.7 / 44.3 |
| Wrong / undecided answers | 0 / 14 | 0 / 1 | 0 / 3 | 0 / 1 | 0 / 1 | 0 / 0 |

- **The fixes cost about 4% more CPU per event**, by the medians. The ranges do not overlap, but that of 0.4.0 is itself 4% wide. The median freshness, latency and memory lie within the ranges of 0.4.0.
- **No checked answer was wrong.** Each run checked 44 million rows and about 120,900 answers. The checks covered the tables, the four fraud views, both topics and the restored cluster.
  An undecided answer may stem from an epoch that the benchmark did not see. The checker of 0.4.0 also counted a mismatch across a recovery as undecided.
- **All eight phases ended in every run, but every run missed targets** and exited with 3. Freshness missed its p99 of 2 s, most of all around the kill and the pause, and the rolling restart outlasted so short a load.
  In all but the second run of fae80779, sources also trailed in over 1% of the time outside the spike and the faults.

## A day of 600 s on e8ca41a0

The same command with `--seconds 600` and the seed 7833859017171415647 ran once, on 32 AMD EPYC cores. A few builds and unit tests shared the clients' cores.
**The day ran to its end, and all answers were right:** 46,533,853 rows, 321,709 answers, the four fraud views, both topics and the restored cluster. Nine answers were at epochs that the benchmark did not see.

| | |
| --- | --- |
| Load | 500,000 events and 11,600 queries a second, on 11.1 busy cores |
| Freshness p50 / p99 / worst, ms | 145 / 834 / 2,745 |
| Queries p50 / p99, ms | 1.04 / 18.37 |
| Refusals | 401 |
| Queries lost with their gateway | 533 at the kill, and 34 in the rolling restart |
| Restore | It lost 2.4 s, and answered after 40 s. |

One target was missed: outside the spike and the faults, point queries had a p99 of 19 ms, against 10. Beside the hopeless view, freshness had a p99 of 2.2 s (B36).

## At 800,000 events a second

The short day above ran with `--rate 800000 --keys 6400000 --connections 2560 --patience 200`, for 0.4.0 and 3e4c1e3a in turn. The host was busy, and I had limited each run to 540 s, which cut three short during their checks.

| | 0.4.0, run 1 | Run 2 | Run 3 | 3e4c1e3a, run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Wait for the host's CPUs, s | 4,236 | 598 | 359 | 918 | 920 | 583 |
| Events/s | 501,649 | 799,082 | 800,442 | 795,970 | 799,717 | 796,589 |
| CPU seconds per million events | 24.66 | 17.86 | 17.03 | 18.40 | 17.85 | 17.43 |
| Freshness p90 / p99, s | 80.4 / 88.0 | 2.2 / 9.6 | 2.2 / 9.9 | 6.7 / 10.2 | 5.1 / 10.8 | 4.5 / 9.8 |
| Queries' p99, ms | 1,356 | 81 | 23 | 76 | 67 | 89 |
| Checks | Cut short | Whole | Whole | Cut short | Whole | Cut short |

No answer was wrong. The whole run of 3e4c1e3a checked 70,566,724 rows, both topics and the restore. Neither build kept its freshness, so **500,000 is the highest rate tried that holds.**
Apart from the disturbed first run, the fixes' p90 of freshness is at least twice the release's. Their runs also waited longer for the host, and the cause was not traced.

## A small day on starved CPUs

543a0068e ran `--rate 10000 --seconds 120 --warmup 30 --keys 100000 --connections 48 --memory 1500m` on three CPUs, which it shared with Kafka, the load and other programs. All phases ended, and **all answers were right:**
874,776 rows, 19,784 answers, the fraud views, both topics and the restore. It was never fresh. It lacked a copy in 7 of 525 looks without a fault, so it is no measurement.

Its rolling restart took 123 s. The benchmark fails a phase that is not over 180 s after the load, and a restart waits before each node until all are `up`. In the shortened days at full size, nodes were catching up or
[left out in turn](../leaving-out.md#disks-that-stall-in-turn), which is the likely cause of their failed restarts. No such day has run since.
