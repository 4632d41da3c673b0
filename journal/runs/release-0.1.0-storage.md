# The store's figures in release 0.1.0

**Problem.** The store has to change millions of rows a second on three replicas, keep pinned epochs for ten minutes within a
bounded disk, and go on working when state is far larger than memory. Backups must work at that size too. These runs show how far
release 0.1.0 met that.

**Today.** The design is the same: [rows in memory over a write-ahead log and segments](../../docs/internals/store.md), with
[archives](../archives.md) for long pins and [eviction](../eviction.md) for large state. The code has changed since, and none of these
runs has been repeated, so they describe that release only. Two results missed their targets: point queries were refused while pins
were scanned, and a small store's files exceeded their limits. The manual has [the commands](../../docs/internals/store.md).

## The store alone

`io.tidemark.storage.benchmark.StoreBenchmark FOLDER 300 [pin]`, a main class among the module's tests, runs a leader and a
follower with 42 million rows (1.09 GB of keys and values) and 894,000 changed rows an epoch. Each column is one run of commit
ad0b215. Three such runs shared five CPUs of an AMD EPYC virtual machine. Times are CPU time.

| | No pin | One pin throughout |
| --- | --- | --- |
| Leader, for each changed row: get, put, seal | 40 + 44 + 4 ns | 42 + 44 + 19 ns |
| Follower: apply | 62 ns | 79 ns |
| Each replica: log and compaction, kernel included | 55 ns | 76 ns |
| Delta; written by each replica | 15.4; 41.6 bytes | 15.4; 46.5 bytes |
| Point read of one key, in two rounds | 348, 304 ns | 325, 359 ns |
| Unordered scan, each row, in two rounds | 21, 19 ns | 42, 32 ns, at the pin |
| Memory at the end | 2.99 GB | 3.36 GB |
| Restart | 2.4 s | 2.2 s |

## Pins at the standard load

    bin/tidemark bench overload pins --rate 1500000 --warmup 180 --samples 0 --connections 4800 \
        --brokers HOST:PORT --gateways HOST:PORT,HOST:PORT

Five pins two minutes apart are each held for 11 minutes, and all tables are scanned at each of them four times. A `COPY` is read for 11
minutes, and holds a sixth epoch. A worker is killed after five minutes and started 10 s later. This is one run of commit 5a5eca6, with
TLS, on AMD EPYC virtual machines that talk through tunnels: six workers with 2 CPUs and `--memory 7g`, two gateways with 4 CPUs, of
which one also has the coordinators, and 6 CPUs for Kafka and the load.

| | Result | Target |
| --- | --- | --- |
| Rescans that equal the first scan | **14 of 15**. None differed; one lost its pin at 12 minutes, which pins in use no longer do. | 15 |
| The 11-minute statement | Gave its epoch's rows | the same |
| Files over live rows, with no pin | 1.82 | 2 |
| With only the first pin; with only the last | 2.71; 2.65 | 3 |
| With all six epochs held | Level at 7.3 to 7.4, which is 17.0 GiB | level |
| 90 s after the last release | 1.71 | 2 |
| Largest worker at its peak | 3.8 GiB | 7 GiB |
| Freshness p99; worst | 0.86 s; 2.1 s | |
| Point queries refused with `53000` | **1.8%**, all in minutes with scans of pins | |
| 41.7 million rows at the end, 143 audits, 141,907 answers | All right | |

Nearly every row changes within minutes, so each pin takes about 0.9 of a copy. The run has not been repeated at this load since.

With pins that last while in use (061d9b0), it was repeated at a tenth of the size, with `--rate 150000 --keys 2000000 --nodes 4 --memory 2g
--warmup 150` on 6 shared CPUs. All 15 rescans, the slow statement and all answers were right, and no query was refused. So small a store
**misses** the limits for files: 3.23 and 3.03 times its live rows with one pin, and 2.08 after release.

## Ten times the budget

    bin/tidemark bench large-state --memory 512m
    bin/tidemark bench large-state --rows 1000000000 --gateways HOST:PORT,...

The benchmark fills a view from the built-in generator and then updates a quarter of its rows, which have long left memory. It
compares a checksum of all rows with its own, and checks three rounds of random point reads on 8 connections. **In every run all
answers were right and no node died.** Each column is one run of commit f0154f2, on AMD EPYC virtual machines.

| | 200 million rows | The same, on a busy machine | A billion rows |
| --- | --- | --- | --- |
| Machines | One with 4 CPUs and 16 GiB | 6 CPUs, shared at a load of 50 to 180; 125 GiB | Six with 2 CPUs and 8 GiB, and one for coordinators and gateways |
| Workers | 3 of 512m | 3 of 512m | 6 of 1280m, with TLS |
| Live rows of all replicas, over the workers' `--memory` | 16.1 GiB, 10.7 times | the same | 83.4 GiB, 11.1 times |
| Files at the end | 18.5 GiB | 18.4 GiB | 103.3 GiB |
| Inserts a second | 208,000 | 172,000 | 2,058,000 |
| Updates of cold rows a second | 162,000 | 159,000 | 1,200,000 |
| Longest time between commits | 1.5 s | 1.9 s | 1.5 s |
| Largest worker at its peak | 464 MiB | 452 MiB | 1,152 MiB |
| Full scan | 17 s | 12 s | 55 s |
| Cold point reads in three rounds: p50, ms | 1.15, 0.97, 0.82 | 0.50, 0.52, 0.65 | 4.7, 3.4, 3.1 |
| p99, ms | 10.8, 3.6, 2.6 | 3.3, 1.8, 3.2 | 27.7, 14.0, 6.1 |
| Slowest, ms | 196 | 98 | 1,278 |
| The kernel's cache | Emptied as the first round began | Held the files | Under half of the files' size |

The machines of the last column talk through tunnels with a round trip of about 2 ms. The first round of each run also warms up
the JVMs' read path. Rates fall as state grows: the billion began at 3 million rows a second and ended at 1.3 million.

## Backup and restore

One run with the 200 million rows of [`bench large-state`](#ten-times-the-budget), 5.4 GiB, on three nodes of 512m. Nodes
and commands shared 6 CPUs of an AMD EPYC virtual machine with other work (load 40 to 65). The restored rows had the source's checksum.

| | time | rows a second | |
| --- | --- | --- | --- |
| `backup` | 161 s | 1.2 million | It wrote 4.1 GiB. |
| `cluster up --restore`, until it served | 51 s | 3.9 million | All three replicas existed within 100 s more. |
