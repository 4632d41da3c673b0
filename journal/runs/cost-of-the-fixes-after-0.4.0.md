# What the fixes after release 0.4.0 cost

**Today**, [at 2908b738](#on-the-final-code), no cost to the main job stands out from the machine's noise. Each bug's page has its costs in availability and formats.

The release and f7d45224 ran in turn on a virtual machine with 32 AMD EPYC cores and no other work:

```sh
bin/tidemark bench marrowgate --rate 2500000 --engine-cores 8 --connections 8000 --warmup 40 --seconds 30 --samples 0 --kafka-dir /dev/shm
```

| Run | Build | CPU s for a million events | Freshness p99, ms | Query p99, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 2.57 | 407 | 10.45 | 9.9 |
| 2 | f7d45224 | 2.27 | 291 | 7.08 | 1.3 |
| 3 | 0.4.0 | 2.18 | 290 | 6.35 | 1.8 |
| 4 | f7d45224 | 2.33 | 263 | 8.39 | 1.1 |
| 5 | 0.4.0 | 2.57 | 408 | 11.11 | 12.8 |
| 6 | f7d45224 | 2.65 | 395 | 10.03 | 7.1 |

Every run held the load, refused no query, and had only right answers and final tables. The medians favour the fixes, but only because the host disturbed two of the release's runs.
In the three quiet runs the fixes took 4 to 7% more CPU time, against a single run of the release.

**The upgrade takes a full stop.** The fixes change what decoders and the binder make of the same input, and several messages. Putting each behind the cluster version would have kept
the wrong code beside the right one.

## Again at 8eac1062

The release (5b9c50d9) and 8eac1062 ran in turn, with the same command on the same kind of machine.

| Run | Build | CPU s for a million events | Freshness p99, ms | Query p99, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 2.61 | 487 | 9.62 | 10.6 |
| 2 | 8eac1062 | 2.24 | 252 | 7.29 | 6.5 |
| 3 | 0.4.0 | 2.16 | 250 | 5.89 | 0.7 |
| 4 | 8eac1062 | 2.29 | 283 | 7.66 | 1.0 |
| 5 | 0.4.0 | 2.26 | 288 | 6.15 | 2.0 |
| 6 | 8eac1062 | 2.00 | 250 | 5.46 | 0.4 |

Every run held the load and refused no query. Every checked answer, about 7,000 a run, and all final tables were right.
The medians of 8eac1062 against the release's are 2.24 against 2.26 CPU seconds, 252 against 288 ms of freshness, and 7.29 against 6.15 ms for queries, which is worse.
Each lies within the release's range, but that range is wide because of run 1, which the host disturbed most. Queries in runs 2 and 4 had a higher p99 than in both of the release's quiet runs.

## A restart of all nodes

Three pairs of runs had put it 0.6 to 3.2 s behind the release. The release and 51097c01d then ran in turn, five times each, with three nodes on three CPUs of a busy machine.

| Seconds from `cluster up`, after a kill of all nodes | 0.4.0 | 51097c01d |
| --- | --- | --- |
| To the first write | 11.8, 10.2, 10.2, 9.6, 10.1 | 11.2, 11.4, 10.6, 10.4, 10.2 |
| Until a view has Kafka's newest events, in other runs | 12.1, 13.3, 13.9, 13.0, 11.2 | 12.7, 12.7, 13.0, 12.0, 16.3 |

The medians are 0.3 s worse and 0.3 s better. We suspected [the roll call](../bugs/L5-mixed-histories.md), but in the four logs that were read, the leader was at work before the last worker had loaded its replicas.
It began its generation within 0.15 s of that, and within 0.7 s in the run of 16.3 s, where loading and the first epoch were slow too. No added wait was found. These runs had no steady load.

## At 9f520995

The release and 9f520995 ran in turn, with the same command on the same kind of machine.

| Run | Build | CPU s for a million events | Freshness p99, ms | Query p99, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 2.44 | 315 | 8.21 | 2.2 |
| 2 | 9f520995 | 2.30 | 275 | 6.78 | 1.5 |
| 3 | 0.4.0 | 2.38 | 802 | 66.05 | 32.1 |
| 4 | 9f520995 | 2.37 | 356 | 7.91 | 3.4 |
| 5 | 0.4.0 | 2.16 | 278 | 6.36 | 1.5 |
| 6 | 9f520995 | 2.14 | 222 | 5.84 | 1.0 |

Every run held the load and refused no query. About 7,000 answers and 31 million rows were checked in each, and all were right. The host disturbed run 3, which missed its target for queries.

## On the final code

The release and 2908b738 ran in the same way. Only two conditions of R111's fix changed later.

| Run | Build | CPU s for a million events | Freshness p99, ms | Query p99, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 2.52 | 382 | 11.57 | 48.5 |
| 2 | 2908b738 | 2.36 | 353 | 6.94 | 14.3 |
| 3 | 0.4.0 | 2.29 | 236 | 6.21 | 5.4 |
| 4 | 2908b738 | 2.41 | 327 | 7.75 | 3.0 |
| 5 | 0.4.0 | 2.22 | 262 | 6.48 | 4.3 |
| 6 | 2908b738 | 2.16 | 246 | 5.85 | 0.6 |

Every run held the load, and all answers were right. The median of CPU time is 3% higher, which is within the release's range. The host disturbed run 1, which missed its target for queries.

These costs do show:

| In | Cost |
| --- | --- |
| Speed | [The peak day](peak-day.md#what-the-bug-fixes-after-040-cost) took about 4% more CPU time. Some backlogs of sources that meet take [up to twice as long](../bugs/R110-sources-that-meet-crawl.md). |
| Availability | The upgrade takes a full stop. No pin is granted while a view is behind. Views over a held source and another one are refused or stale. Restarted coordinators wait for every worker. On starved processors, a pause or a cut stops commits for about 5 s. |
| Formats | 0.4.0 cannot read a folder, a continuous backup or a sink's position that this release has written to. |
