# Scaling, failures and membership in release 0.1.0

**Problem.** Later work on scaling, recovery and membership is measured against release 0.1.0, so that release's figures must stay on record
with their machines and method.

**Today.** Work now [moves without a pause](../moving-work.md), whereas in that release every move was a new generation. [Losing a machine
under load](../losing-a-machine.md) has later runs, and [Performance](../../docs/performance.md) the current figures. Those below were the
manual's for the release.

They show throughput growing in line with the workers up to 64, and 1,000 small workers staying just within 2 s of freshness. After a worker
or the leading coordinator was killed, commits on six workers stood still for under 1.6 s, and doubling or halving the workers failed no
query. Ten times the full load was not shown.

## Large clusters

### Machines and method

All figures are single runs of the [main job](../../examples/marrowgate/README.md) on new seeds, and, but for the one marked, every answer that
it checks was right: all five tables at the end, the audits, and about 100 queries a second from each sender. Events come from the built-in
generator unless Kafka is named. "Cores busy" counts whole machines, with the kernel and the tunnels.

The machines are virtual, with AMD EPYC cores, 4 GiB a core and 8 GiB of data space. The slowest need about twice the CPU time of the
median for the same work. Nodes and clients on different machines use TLS, except towards Kafka. **The network** runs through tunnels
on the machines' own cores:

| limit | measured |
| --- | --- |
| round trip | 1.15 ms, and 143 µs of the caller's CPU |
| one TCP connection | 0.62 Gbit/s, for half a core at the receiver |
| queries that one machine can send | about 97,000 a second |

### Throughput

Each worker has a two-core machine and `--memory 6g`. There are 256 shards, and more events are offered than the cluster can take. The rate is
that of 20 s after 30 s of warm-up. Coordinators and gateways share one further machine.

| workers | M events/s | per core | against 4 workers | cores busy | most sent by one machine, MB/s |
| --- | --- | --- | --- | --- | --- |
| 4, two runs | 3.30, 3.84 | 413,000, 479,000 | | 6.1, 6.7 | 54 |
| 8 | 9.02 | 564,000 | 118% | 12.3 | 59 |
| 16 | 15.37 | 480,000 | 100% | 21.0 | 50 |
| 32 | 31.68 | 495,000 | 103% | 38.5 | 54 |
| 64 | 56.53 | 442,000 | **92%** | 63 | 50 |
| 64 in a grid | 50.98 | 398,000 | 83% | 55.4 | 120 |

The shares are of the better run of 4. The keys are the same at every size, so a larger cluster has less state on each worker, and combines
more events into one write. That is why 8 beat 4.

    bin/tidemark bench marrowgate --generator --gateways HOST:PORT --rate 76800000 --queries 100 --warmup 30 --seconds 20 --samples 0

### 1,000 workers

Ten small workers on each of 100 two-core machines, with 4,096 shards, three coordinators and three gateways. Each worker leads four or five
shards. One is stopped for 15 ms in every 20. The load is 2.5M events and 50,000 queries a second, over 8,000 connections, for 60 s after 50 s of warm-up.

| figure | result | target |
| --- | --- | --- |
| freshness p50 / p99 / max, ms | 939 / 1,642 / 1,965 | p99 within 2,000 |
| the leading coordinator, cores | 0.18 | under 0.5 |
| commits stall when a machine is destroyed, in two earlier runs | 4.1 s and 3.7 s | 5 s |
| results are fresh again after that | within 33 s | |
| query latency p50 / p99, ms; none missed | 40 / **159** | p99 within 10 |
| an audit | 16 s | |
| workers' cores busy, of 200 | 114, of which 41 outside the nodes | |
| sent by a workers' machine at most; its disk | 6 MB/s; 70 MiB | |
| from starting the processes to the first answer | 36 s | |

The margin is thin, since every epoch waits for the slowest machine. The two earlier runs missed the freshness target; they lacked
the steering of reads.

### From Kafka

Three brokers on two-core machines of their own, with one copy of each partition. Three nodes with all roles, on eight-core machines. Two
further machines produce and query. The main job at full size, for 45 s after 55 s of warm-up:

| figure | result |
| --- | --- |
| events/s; queries/s, none missed | 2,500,137; 50,000 |
| freshness p50 / p99, ms | 272 / 430 |
| query latency p50 / p99, ms | 6.3 / **22** on one sender, 6.3 / **27** on the other |
| cores busy: engine, brokers | 10.5, 2.7 |
| sent by the producer; by a broker at most, MB/s | 122; 40 |

### Ten times the load

The goal is 25M events and 500,000 queries a second within 2 s, on 128 cores. **It has not been shown.** Each eight-core machine ran one worker and gateway, and
three also a coordinator.

| engine cores | offered, a second | taken in | freshness | query latency p99 | cores busy | most sent by one machine |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 6.25M events, 125,000 queries | all | p99 837 ms, for 30 s after 50 s | **37 and 101 ms** on the two senders | 20.6 | 99 MB/s |
| 104, **not checked** | 25M events, 500,000 queries | 29M events and about 500,000 queries, in the last 15 s | **21 to 24 s behind** | **100 to 185 ms** on six senders, 10 s on the seventh | 65 | 109 MB/s |

The large run was ended after 57 s of load, with the backlog of its cold start still there and before its answers were checked.

### 200 nodes on one machine

    bin/tidemark cluster up --dir /tmp/large --nodes 200

Four nodes serve SQL, three of them as coordinators, and 196 work. They take 17 GiB. The goal is a start within a minute and a freshness p99 within 2 s.
It takes a large machine, since the nodes keep 15 cores busy at a low rate. With two cores for every ten workers, 160 workers on 16 machines have a p99 of 608 ms.

| cores | events a second, and a fiftieth as many queries | start, s | freshness p99, ms |
| --- | --- | --- | --- |
| 20, one run of 40 s after 30 s | 10,000 | 30 | 762 |
| 8, on three machines | 2,000 | 55, **76**, **85** | **2,501**, 1,945, **5,507** |
| 8, on three machines | 10,000 | 56, 56, **85** | **5,035**, **10,047**, **fell behind** |

The start includes `prepare`. On eight cores, defining the main job then takes over a minute.

### In simulation

`LargeClusterTest` runs the real coordinators and workers, ten to a machine, through a partition, a crashed machine, a paused worker and the loss of
each coordinator, and checks every table. The suite runs it with 150 workers. It takes 3 minutes with 1,000, and 7 with 2,000:

    bin/tidemark test -pl testing/simulation -am -Dtest=LargeClusterTest -Dworkers=1000

| workers | data messages for each worker and epoch | to one coordinator, a second | longest stall after a fault, simulated |
| --- | --- | --- | --- |
| 150 | 16 | 112 messages, 73 kB | 2.0 s |
| 1,000 | 14 | 151 messages, 192 kB | 2.2 s |
| 2,000 | 14 | 308 messages, 656 kB | 2.7 s |

Its load is light. Under the main job, rows add messages.

## Failures

One run on d7f0e62, at 1.5 million events and 30,000 queries a second, with few tries of each fault. The stall is
given for every try, and otherwise the worst. All tables were exact afterwards, at 39 million rows.

| Fault | Commits stall, in s | Worst lag | Longest query | Queries refused or unanswered |
| --- | --- | --- | --- | --- |
| Target | 2 (kill), 4 (silence) | within 2 s again after 15 s | 1.5 s | none |
| Worker killed | 0.83 0.65 | 1.02 s | 0.24 s | none |
| That worker's return | 1.28 0.31 | **2.5 s**, for under 2 s | **1.81 s** | none |
| Worker paused | 1.59 | 1.70 s | 0.22 s | none |
| Leading coordinator killed | 1.55 0.74 0.94 | 1.91 s | 0.27 s | none |
| Leading coordinator paused | 1.53 0.94 | 1.72 s | 0.26 s | none |
| Gateway killed | 0.50 0.33 0.47 0.39 0.37 | 0.69 s | 0.34 s | none |

Queries that were sent to a killed gateway failed with `08006`, 1,600 to 3,600 each time. Its clients connected to the
other two, which refused nothing.

These faults were last measured on earlier builds, with ten tries each and a machine for every node:

| Fault | Commits stall, in s | Fresh again after | Longest query | Commit |
| --- | --- | --- | --- | --- |
| Worker cut off | 1.46 to 1.63 | 2.8 s | 0.21 s | 9246a55 |
| Leading coordinator cut off | 0.95 to 1.63 | 2.7 s | 0.14 s | 67bd51b |
| Another coordinator killed | 0.28 to 0.39 | stays fresh | 0.30 s | 67bd51b |

### Where the targets are missed

**One stall is unexplained.** It began as a killed worker started again while a replaced gateway on the same machine was
stopping, two seconds after the coordinators had changed. Commits stood still for 1.28 s, and some
queries took up to 1.81 s. No node was taken for failed, and no machine's CPUs were full. The other seven starts of a
worker in that run showed nothing like it.

### Size of the state

The stall does not grow with the state, because the replicas that take over are in memory already. Five kills of a worker with 3.1 million
rows (`--keys 1500000`, 193fd67) stalled commits for 0.62 to 1.26 s, and ten with 41 million rows (9246a55) for 0.56 to 1.26 s. A restarted
worker loads its replicas in 4 to 5 s with that state, and in 8 to 15 s with the full one (67bd51b).

### Method

    bin/tidemark bench failover --rate 1500000 --connections 4800 --warmup 50 --seconds 240 \
      --samples 0 --brokers KAFKA:9092 --gateways G1:5440,G2:5440,G3:5440 --timeline timeline.csv

This runs Marrowgate's main job while you inject faults by any means. At the end it checks all tables
and lists the outages. The timeline has a row for each second:

| Column | The worst in that second |
| --- | --- |
| `stall_ms` | Time without an epoch that brings events. It is under 400 ms in a healthy cluster. |
| `lag_ms` | Age of the oldest event that the tables lack. They are fresh while it is within 2 s. |
| `wait_ms` | Time from when a query was due until its answer. |
| `failures` | Failed queries, by gateway and SQLSTATE. |

With `--fault KILL` or `--fault PAUSE` it starts a local cluster and fails each node in turn:

    bin/tidemark bench failover --fault KILL --rate 100000 --keys 1000000 --seconds 110

From 90 million events on, a gateway and the leading coordinator failed in turn, 7 s apart, and were away for 4 s.
[A rolling restart and two replacements](#restarting-and-replacing) followed. Workers then failed 24 s apart, and
were away for 8 s. The tables were still growing.

The clients use TLS and SCRAM, and stay where they reconnect. They share one salted password, so a real client's login
takes it a few milliseconds more.

Three virtual machines each held two workers (two CPUs each, `--memory 7g`), and on four more CPUs a gateway (4g) and a coordinator (2g).
A fourth held Kafka and the load. Each had 8 cores of an AMD EPYC and 32 GiB. Such machines' speeds vary by up to a factor of two. Their
network is tunnelled and takes about a core of each, so a query's median is 5 to 6 ms.

## Growing and shrinking

The main runs have 1.5 million events a second from Kafka and 30,000 queries a second over 4,800 connections, with TLS,
on six workers with two CPUs each. Every table was exact after each run, at 34 to 39 million rows.
Lag is the age of the oldest event that the tables lack. Each build is the named commit before its last rebase.

### Doubling and halving

    bin/tidemark bench elastic --rate 1500000 --connections 4800 --warmup 50 --seconds 90 --samples 0 \
      --remove-old --brokers KAFKA:9092 --gateways G1:5440,G2:5440,G3:5440

Six workers join when the benchmark asks for them, and then the first six are removed. A change is over when every
worker has all its replicas, a weight of 100 and three quarters of the mean number of leads. The target is a lag
within 2 s and no failed query. Without `--gateways`, the benchmark starts all nodes itself.

| Commit | Doubling took | Its worst lag | Halving took | Worst lag from then on | Longest query | Failed queries |
| --- | --- | --- | --- | --- | --- | --- |
| d7f0e62 | 37 s | 0.77 s | 11 s | 0.49 s | 0.17 s | none |
| b45a5fa | 39 s | 1.14 s | 11 s | 0.78 s | 0.14 s | none |
| b45a5fa | **not over after 80 s** | 0.78 s | not reached | | 0.11 s | none |
| cd749e8, `--seconds 135` | 40 s | 0.73 s | 10 s | 0.66 s | 0.14 s | none |

The workers were started within 5 s of the request. In the run that did not end, the newcomers
had their full shares after 37 s, but two old workers kept the lower weights that a backlog had given them. d7f0e62 fixes that.

Three virtual machines held two old and two new workers each, every worker on two CPUs of its own and with its own `--machine`. A fourth
held three gateways and three coordinators, and a fifth Kafka and the load. Each had 8 cores of an AMD EPYC and 32 GiB.
Their network is tunnelled and takes about a core of each, so a query's median was 4 ms. Its p99 was 12 to 34 ms over a run, and
8 to 13 ms in most calm seconds.

Two smaller runs on 7a64992 went from three nodes to six and back, with Kafka and the load on the same six CPUs
(`--rate 150000 --keys 2000000 --memory 2g --warmup 25 --seconds 85`). Their worst lags were 1.73 and 1.06 s, and no query failed.

### Restarting and replacing

These come from one run on d7f0e62, with [the method and machines of the recovery times](#method).

| Change | Took | Worst lag | Longest query | Failed queries |
| --- | --- | --- | --- | --- |
| Restart of 3 coordinators, 3 gateways and 6 workers, in turn | 96 s | 0.99 s | 0.46 s | 616 of 2.9 million, all `57P01` from the gateway that was stopping |
| `replace_node` of a coordinator that did not lead | 1.0 s | 0.73 s | 0.22 s | none |
| `replace_node` of a gateway | 0.4 s, and 1.7 s more until it had exited | **2.5 s** | **1.8 s** | 45, all `57P01` |

The benchmark does not send a query again, so it counts each `57P01` as a failure. A worker was down during both replacements,
and started while the gateway stopped. [The cause of that stall](#where-the-targets-are-missed) is not known.
