# Runs under overload

**Problem.** The rules for overload have to hold on real processes: through a long backlog, hot keys, a slow node, a spike of queries, a
flood of events, a replacement and an hour of faults.

**Today.** `bench overload` runs each of these scenarios and checks its answers; [the manual](../../docs/internals/flow-control.md) describes them. Most runs
on this page are of release 0.1.0, whose [throttle](../admission.md) and [rules for balancing](../moving-work.md) have since been replaced.

The runs show that no checked answer was wrong, and that hot keys and shards needed no moves. On unequal, unsteady machines the replay, the flood,
the replacement and the combined scenario missed their targets for speed or freshness. On one even machine the replacement met them.

    bin/tidemark bench overload SCENARIO --rate 1500000 --nodes 6 --engine-cores 12 --kafka-dir /dev/shm

## Figures

These figures were measured for release 0.1.0, and not since.

The load is 1.5 million events and 30,000 queries a second over 8,000 connections, with TLS between all nodes and clients.
Six workers each have a virtual machine with two AMD EPYC CPUs, and `--memory 6g`. Three more machines each run a coordinator
and a gateway, and one runs Kafka and the load. Each row is one run with a new seed, after 35 to 50 s of load unless stated.

**The machines were unequal and unsteady.** The slowest worker was two to three times slower than the fastest, which one
that was changed within a minute, and a network tunnel took up to a quarter of a worker's CPUs. The
[page on balancing](../balancing.md) has the earlier runs. Figures in bold miss their target.

| scenario | commit | result | target | largest worker |
| --- | --- | --- | --- | --- |
| `replay` ([plot](replay.svg)) | 9933440 | Drained in 92 s, at **2.22 million** events a second on top of the live load. The longest gap between commits was **1.22 s**. | 2.5 million; 1 s | 3.7 GiB |
| `hot-key` | 9933440 | The lag was at most 1.3 s. Nothing had to move. | fresh within 30 s | 2.8 GiB |
| `hot-shard` | b9f7708 | The lag was at most 0.8 s. | fresh within 30 s | 2.9 GiB |
| `slow-node` ([plot](slow-node.svg)) | b9f7708 | Fresh for good after 18 s, with a lag of at most 2.9 s. It hit the slowest machine, whose weight was 20 already. A worse run, beside other troubles and before several fixes, did not recover in 90 s. | 30 s | 3.0 GiB |
| `spike` ([one gateway's plot](spike.svg)) | 9933440 | The lag was at most 1.5 s. 186,000 of 300,000 queries a second were answered, with a p99 of 38 to 46 ms by gateway. The rest, and 11 of the 20 scans, got `53000`. | 2 s; 50 ms; 30,000 | 2.9 GiB |
| `all-at-once` | 9933440 | One disk took 10 MiB and 100 operations a second. Commits went on, at most 3.6 s apart, and the tables were fresh 17 s after the spike. **They did not stay so**: that disk got work back. Commit 4f5b471 ended that, and the whole scenario was not run again. | fresh within 30 s | 3.6 GiB |
| `all-at-once` with no slow disk | b9f7708 | It began 9 s behind from its cold start, and had caught up before the spike ended. The lag then rose twice more, to 3.1 s, so it was fresh for good after **38 s**; one of three gateways saw it stale at the very end. | 30 s | 3.8 GiB |
| `flood` | 46f3b43 | Offered 9 million events a second after 15 s, it took in 3.54 million, falling from 3.75 to 3.29 by the minute. No node died and no query failed. The best rate was not measured apart. Gaps between commits passed 1 s in 41 of the 300 seconds, and reached **2.3 s**. | within 10% of the best; 1 s | 4.1 GiB |
| `reprocess` | 4f5b471 | One replacement over 205 million orders, after 445 s of load, took 357 s. A worker and the leading coordinator were killed together halfway, and again at the switch. All 8,429 reads were of one version, none failed, and an earlier pin read the old version. Freshness had a p99 of **4.5 s**, and the lag was up to **3.9 s** before any kill. | 2 s | 4.9 GiB |

All answers were right, with one gap. The `reprocess` run ended before it had restored the definition, so only the three tables
that it does not replace passed the final check. The scenario `pins` is among [the store's figures](release-0.1.0-storage.md#pins-at-the-standard-load).

The command above, for `replay` on 39c005e, **misses by more**: 1.52 million events a second on top, and 1.52 s between commits. There
the six nodes had all three roles on 12 cores in all, which were full, and other work kept the machine's other cores busy.

In `spike` and `all-at-once` each gateway has four CPUs, and its queries come from four more on the same machine, with `--beside`.
Otherwise the gateways' machines have two or three CPUs. At 9933440, those with two refused some queries at the normal load.

## Reprocessing with a hot partition

    bin/tidemark bench replace --events 50000000 --nodes 6 --engine-cores 12 --untidy --kafka-dir /dev/shm

It replaces one aggregate over orders of which half lie in one partition, while 450,000 more arrive each second. All lanes of that partition's
worker read it. In one run on one 32-core machine, 68 million untidy orders took 20.5 s, the worst lag was 464 ms, and the result was right.

## Reprocessing on even machines

These figures were measured for release 0.1.0, and not since.

    bin/tidemark bench overload reprocess --rate 1500000 --nodes 6 --engine-cores 12 --connections 4800 \
        --samples 0 --kafka-dir /dev/shm --kills WORKER_BUILD,LEADER_SWITCH --round 220

Two runs of commit 39c005e on one 32-core machine, with two replacements each. Six nodes with all roles share 12 cores. The second run had
the other two kills and `--round 80`. Every read was of one version, an earlier pin kept the old one, and all tables were exact at the end.
In each run, 1,760 of the load's queries were lost with the killed nodes' connections.

| killed | orders of history | took, s | worst lag, ms (target 2,000) |
| --- | --- | --- | --- |
| A worker, halfway | 204 million | 43 | 1,846 |
| The leading coordinator, at the switch | 303 million | 40 | 1,460 |
| The leading coordinator, halfway | 204 million | 32 | 1,637 |
| A worker, at the switch | 240 million | 27 | 1,168 |

## An hour of faults

These figures were measured for release 0.1.0, and not since.

    bin/tidemark bench overload soak --rate 750000 --connections 2400 --nodes 4 --memory 5g \
        --warmup 60 --seconds 3610 --retention 75 --base-port 5440

One run of commit 09c6b29, at half the standard load. The nodes, Kafka and the load shared one virtual machine with 8 AMD EPYC cores.
It had 58 faults: 11 kills, 10 orderly stops, 26 pauses and 11 wiped disks. All answers were right: 84 million rows at the end, 360 audits
and 364,509 queries. No node ended by itself, and the tables were fresh 30 s after every fault.

| median of each 10 minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| worst lag in a second, ms | 336 | 330 | 337 | 361 | 372 | 361 |
| largest node, GiB | 3.96 | 4.10 | 4.13 | 4.27 | 4.28 | 4.28 |
| disk of all nodes, GiB | 2.7 | 3.5 | 3.6 | 3.7 | 3.8 | 3.9 |
| open files and sockets of one node | 1,451 | 2,078 | 2,411 | 2,681 | 2,746 | 2,780 |

The disk grows with the rows: for each live byte, the last third took as much as the middle third. Clients stay where they reconnect, so
all 2,400 end up on the node that is never killed. Of 54 million queries, 110,486 got `53000`, and 2,919 failed with their gateway or for want of a replica.
