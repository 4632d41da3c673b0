# The slowest queries and events of the main job

**Problem.** The full main job fitted into 5.4 of its 8 cores, but queries had a p99 of 10.2 ms against a target of 5 (9b5f463, one run).
Some events also took far longer to show than the rest.

**Today.** Lanes and other heavy threads run at a lower priority than the gateway, and [lower still](#a-lower-priority-beside-a-crowd) on a
node that serves a crowd of clients. Each gateway loop keeps to CPUs of its own. That needs no privilege. Release 0.1.0 put heavy threads
into Linux's idle scheduling class, which the first three sections arrive at and which has been [removed](#without-privilege).

The runs show that slow queries came from waiting for a CPU, mostly of one gateway loop behind another. Late events came with the audit's
scans and with new pins. The sections from [the audit](#the-audit-against-freshness) on describe release 0.1.0;
[scans](small-reads.md#large-scans), [pins](archives.md) and [the length of an epoch](epoch-length.md) have all changed since.

Unless a section says otherwise, runs used 8 engine cores and 6 for Kafka and the load, while other work kept the rest of a 32-core machine
busy. The same build cost 2.16 CPU seconds per million events in one run and 2.54 in the next, which was still catching up and had a p99 of
43 ms. So options were compared in turns within one run.

## Where the time went
`perf record` of `sched_switch` and `sched_waking` gave each thread's waits for a CPU. This is from the slower run:

| thread | seconds a second in waits of over 1 ms | mostly behind |
| --- | --- | --- |
| the three gateway loops | 0.51 | each other (0.34), lanes (0.06) |
| the benchmark's own senders of queries | 0.87 | its producers and Kafka |

I had expected gateways to wait behind lanes. But a thread that wakes and finds no idle CPU stays near its waker, so the gateways
piled up on one CPU while lanes of low priority had the others. Linux counts a CPU as free only if all its threads are in the idle class.

The second row was an error of measurement. With `--engine-cores`, Kafka and the producers now run in the idle class. The senders' waits fell
to 0.03. All later figures include that.

## Options for heavy threads
This was one run of six minutes with a pin. A script changed the threads' priorities every 20 s, so each option has 20 windows of 5 s.
The run's final check was cut off by a time limit.

| option | median p50, ms | p99: best, median, worst window |
| --- | --- | --- |
| lanes at nice 5, bulk work at 8 | 1.42 | 5.4, 8.9, 22.8 |
| nice 15 and 18 | 1.42 | 4.7, 7.6, 13.6 |
| **the idle class** | 1.24 | 2.8, 3.7, 4.9 |

That script also lowered the compiler, the collector and bulk transfers. The product (119ca9d) leaves them alone, and its first run had a p99 of 3.26 ms.

Linux ends a time slice only at a 4 ms tick, unless the thread asks for its CPU time, which heavy threads now do every 150 µs (9b5f463).
Another run switched both measures every 10 s. The p99 of four windows each:

| | with the check of the slice | without |
| --- | --- | --- |
| idle class | 5.2, 3.6, 3.5, 3.2 | 7.2, 6.6, 7.3, 7.1 |
| nice 5 and 8 | 8.5, 10.3, 11.3, 16.8 | 6.0, 14.6, 16.4, 15.8 |

The check halves the p99 in the idle class, and does nothing clear outside it.

## Not starving
The idle class gets 0.3% of a contested CPU, and an unprivileged thread cannot leave it. A node therefore enters it only if a trial thread could
come back. It leaves when idle time and its own heavy work make up under a tenth of its CPUs for 0.3 s, or when they are full for 3 s. The second rule keeps
overload as it was. With four busy loops started on a node's two CPUs, the lanes were back within about 0.4 s. Freshness was at most 1.1 s, no query was missed,
and they returned to the idle class afterwards.

Not built: real-time priority for gateways needs more privilege, and a spike could then stop ingest. A second, ordinary thread for each
lane needs no privilege, but the starved one would first have to finish its task.

## Without privilege
An ordinary user cannot leave the idle class, so most nodes never had it. But the table above shows that loops waited mostly for each other, and any
user may set an affinity. A script changed the running nodes every 10 s, on 8 cores of a quiet machine with 1 million events and 50,000 queries a second.
These are the p99s of 5-second windows in ms, two from each of three runs. The order was fixed, so the later rows also had warmer code.

| | release 0.1.0 | with the short path |
| --- | --- | --- |
| lanes at nice 5 | 75.7, 160.6; 10.1, 20.4; 12.7, 23.3 | 11.0, 20.2; 7.7, 8.4; 10.8, 11.7 |
| heavy threads at nice 19 | 30.3, 17.4; 10.7, 9.8; 10.3, 16.0 | 9.9, 6.4; 6.4, 7.7; 12.0, 9.3 |
| that, and each loop on two CPUs of its own | 26.1, 12.6; 7.5, 10.9; 8.5, 12.2 | 3.8, 4.8; 4.5, 4.7; 3.8, 3.7 |

In the last cell the p99.9 was 6.8 to 11.9 ms. The product takes the affinity and stays at nice 5, since lanes at 19 would get under 2% of a CPU that
another program wants. Its drawback is that a loop cannot flee from a program that fills both of its CPUs. Threads that a loop starts would inherit its CPUs, so they
reset theirs.

Lanes that serve queries between slices of their work were not built. Three processes have nine lanes on eight cores, beside compilers and collectors, so a lane
loses its CPU for milliseconds too, and its connections would wait with it.

## A lower priority beside a crowd
At the full load a loop needs half to two thirds of a CPU. Beside one lane at nice 5 it gets at most 75%, and beside two 60%, so on full CPUs it is short of its share and
not only late. A script changed the priorities every 10 s at 2.5 million events and 50,000 queries a second, on 8 cores of a quiet machine. Each row is one run,
with the p99 of each 5-second window in ms. Later windows had warmer code and less backlog.

| | lanes at nice 5 | 10 | 15, and the compiler, the collector and the data's threads at 10 | 19 |
| --- | --- | --- | --- | --- |
| before joint runs, catching up | 27.8, 24.6 | | | 11.4, 8.6 |
| joint runs, catching up at first | 31.2, 45.0 | 8.4, 12.5 | 6.5, 6.6 | 8.6, 6.9 |
| two loops on each node | 7.1, 7.6 | | | 4.6, 5.9 |
| a beat of 2.5 ms | 7.8, 12.8 | | | 5.5, 6.4 |

A second loop halves each one's need, and helps as much as the priority does, but costs 13% more CPU. A low priority costs nothing, until another program wants the same CPUs:
a lane at 13 then gets 5%, against 25% at 5. A thread cannot go back without privilege. So a node stays at 5, which suits a laptop or a build machine, until one of its loops has served
20,000 queries on the beat without a break. Lanes then go to 13 and the compiler to 8. In a cold start the compiler had left the loops half of a CPU each.
The collector keeps its priority, since threads would otherwise wait for memory.

## The audit against freshness
The idle class has no priorities, so scans now had the same share as lanes. In a run with a freshness p99 of 654 ms, nearly all late epochs
fell within 2.5 s of an audit's start. Median age of an epoch's oldest event, in ms, and the audit's mean time:

| | no audit | during one | audit |
| --- | --- | --- | --- |
| scans run freely | 382 | 606 | 1.3 s |
| a scan's thread rests for each working lane (f37ae8d), on a calmer machine | 344 to 349 | 382 to 387 | 1.5 s |

One thread of several now goes on regardless (cf2062a). Scans also dropped to a sixth of the time from 500 ms of lag, which a healthy cluster seems to
touch, since the gauge is up to 200 ms old. Audits took either about 1.1 or 2.2 s. The threshold is now 750 ms (75f7818). That change has not been measured.

Epochs of 150 ms took 70 to 80 ms off that median, in turns with 200 ms. They did not help the p99, which comes from episodes on full CPUs, so the release kept 200 ms.

## A new pin
This was the miss that remained in the release. Nothing grows while a pin is held: memory stayed at 18.9 GiB from the 85th second to the
360th, and disk rose from 5.6 to 6.4 GiB. But until it is archived, a pin costs 1.3 cores in a profile. Half is in lanes, which save each
changed row, and half in checkpoints, which take nearly three times as long. In its first 12 s, clearing new pages was a further 11% of the
lanes' time.

An audit that outlasts the floor becomes a pin too. Every changed row is then saved again for it, which slows it further. The floor now waits 2.5 s for
a held query (cf2062a; 3 s in these runs). Two runs took a pin of 44 s every 50 s. "Late" is how many seconds' worth of events took over 500 ms. A p99 over 15 minutes allows 9.

| run | options | memory grew | late, s | slowest audit, s |
| --- | --- | --- | --- | --- |
| 1 | floor waits, one scan goes on, 150 ms epochs | 3.9 GiB | 3.1 | 2.0 |
| 1 | none of these | 2.7 GiB | 4.8 | 6.2 |
| 1 | all three, and scans slow down only from 1 s | | 0.5 | 1.3 |
| 1 | floor waits, one scan goes on | | 0.2 | 1.3 |
| 1 | floor waits | | 0.7 | 2.5 |
| 2 | floor waits, one scan goes on, checkpoints stand aside | 5.2 GiB | 9.8 | 6.5 |
| 2 | floor waits, one scan goes on | | 1.1 | 2.4 |
| 2 | as the first of this run, with 150 ms epochs | 1.6 GiB | 9.1 | 6.2 |
| 2 | as the first of this run | | 0.6 | 2.2 |

Run 1 as a whole had p99s of 801 and 2.8 ms, and run 2 of 1,567 and 6.4 ms. An earlier run with two pins had 918 and 3.2 ms. The rows say more about new
memory than about the options, so the evidence for those that stayed is weak. Checkpoints that rest while lanes and scans work (7d99b82) showed
no gain, and were removed. The worst of [the release's short runs](runs/release-0.1.0.md#short-runs) still had them.

Two things were not tried then: touching the history's pages ahead of need on a bulk thread, and writing the archive straight from the horizon so that no history
builds up. The latter was [built later](archives.md#what-a-new-pin-costs).

## Six cores
The job needs about 5.2 cores when it is level, but 2.37 CPU seconds per million events while it is behind, which is all of six. So a cold start's backlog of
22 s stayed. Of those 5.2, lanes take 2.3, gateways 1.4, checkpoints 0.4, confirmations 0.3 and the audit 0.24. A start at a lower rate was not tried.

## A machine on which it failed
On a second virtual machine, six runs with and without TLS all failed to keep up, at 3.4 to 3.8 CPU seconds per million events, or timed out. It had Linux 6.18, and
the build was a little newer than any that I ran on the first. There was no profile, so slower cores and a regression are both possible.

## Point reads and scans
With 12 clients on one node, 67% of the gateway's time is the call that sends the answer, 12% is receiving and polling, and 5% is the look-up. So the ratio to
PostgreSQL stays near 1.5 (1.30 to 1.64 in six runs of price_check), and rises only when more clients share each wake-up. Three nodes with few clients, at 0.3 to 0.5, were not profiled.

The worst shape was few_groups, at 0.6 of PostgreSQL. A tenth of its time built operators and buffers anew for each page, and 13% rebuilt sets only to count
them. With that gone (4afa753) it is at 0.9, and the audit at 1.24 rather than 1.04. The rest is computing `score` at each read, which PostgreSQL has stored.
