# Sixteen nodes of one core

The goal is the full main job with at most 1.5 times the CPU time of three nodes, fresh within 10 s, with a freshness p99 within 500 ms and a query p99 within 10 ms. **It is not met.**

    bin/tidemark bench marrowgate --rate 2500000 --connections 8000 --warmup 40 --seconds 20 --samples 0 \
      --kafka-dir /dev/shm --nodes 16 --engine-cores 16

## The latest runs

These are single runs on 32 quiet CPUs, and the two commits ran on different machines. Every answer was right. A serving node, added by `--serving 1 --serving-cores N`, has CPUs of its own, and its CPU time is counted. [What the nodes spend](../sixteen-small-nodes.md) has the changes between them.

| Commit | Nodes | Cores | Fresh after, s | Freshness p50 and p99, ms | Queries' p50 and p99, ms |
| --- | --- | --- | --- | --- | --- |
| 143799756 | 3 | 5.6 | 10 | 131, 285 | 2.7, 6.5 |
| 143799756 | 16, with 200 queries a second | 7.6 | 8 | 118, 175 | 1.2, 5.3 |
| 143799756 | 16 | 15.1 | never | 12,431, 17,759 | 12, 139 |
| 143799756 | 16 and a serving node on 4 CPUs | 10.7 | 12 | 131, 224 | 3.7, 31 |
| fd8438720 | 16. **Some shards lacked a copy for a time, so it does not count.** | 15.2 | 52 | 2,259, 7,091 | 9.4, 125 |
| fd8438720 | 16 and a serving node on 6 CPUs | 10.7 | 22 | 214, 383 | 3.4, 19 |
| fd8438720 | … measured after 90 s | 9.6 | 19 | 208, 355 | 3.2, 18 |
| fd8438720 | … with each of the 16 stopped for a tenth of the time | 10.3 | 33 | 955, 1,694 | 3.6, 195 |

The stops were SIGSTOP for 100 to 300 ms, with exponential gaps of 1.8 s on average, from the 35th second on. The longest lag was 1,931 ms. Two more runs of 143799756 were never fresh and lacked copies: one with each node pinned to one CPU, and one with these stops on a badly disturbed host.
The third and fourth rows met memory that their machine had never touched, and waited 20 s for its host. For the last four, 56 GiB were touched and `prepare` was run beforehand.

With a serving node, freshness and the stops are within their limits. **The CPU time, the first 10 s and the queries' p99 are not.** The workers' control loops fell from 1.17 cores to 1.01, their lanes from 3.25 to 3.10 and their compilers from 1.18 to 0.82, while the serving node's loops rose from 1.64 to 1.85. The total did not move.

**The later commit takes longer to become fresh,** with 3 of the workers' 16 cores or more idle. The cause was not isolated. It may be the longer epochs, or the pacing by cuts, which then kept itself going with slow epochs. The queries' tail is probably their wait for the serving node to apply an epoch, which takes 75 ms of CPU time.

## Earlier runs

These are single runs on a virtual machine with 32 AMD EPYC CPUs. Every answer was right, and every shard had three copies. "Reviews" is the build with [rankings without lockstep](../rankings-without-lockstep.md), before the [shorter routes and longer epochs](../shorter-routes.md).

| | 3 nodes on 8 cores, reviews | 16, before | 16 and a serving node on 4 more cores, reviews |
| --- | --- | --- | --- |
| Cores | 5.7 | 14.9 | 12.3 |
| Fresh after, s | 10 | 49 | 23 |
| Freshness p50 and p99, ms | 136, 290 | 428, 5,263 | 178, 1,378 |
| Queries' p50 and p99, ms | 2.7, 6.4 | 6.4, 58 | 17, 2,003 |
| The machine waited for its host, s | 4 | 8 | **92** |
| Cores for lanes, and the serving node's applying | 2.60 | 4.05 | 4.27 |
| … for gateways and remote reads | 1.58 | 5.23 | 1.92 |
| … for workers' control loops, rows and deltas | 0.31 | 1.10 | 1.85 |
| … for the log and checkpoints | 0.41 | 1.12 | 1.31 |
| … for compilers | 0.18 | 1.64 | 0.85 |
| … for fetching | 0.22 | 0.63 | 0.63 |

The second run was still catching up, at 3.7 million events a second, and the third was disturbed by its host. Three nodes stayed within their range of 2.15 to 2.40 CPU seconds per million events, with 2.28.

**The lockstep was not what costs the CPU time.** Of nine more cores, remote reads take 3.6, and sixteen compilers 1.5 for the same code. About three go to what each worker does in each epoch.

With reviews, the last of sixteen workers ended stage 1 after 37 ms and sealed after 44, while the median one sealed after 23. The commit came after 64. On three nodes it came after 54.

## Questions for many machines

[The benchmarks' page](../../benchmarks/README.md#many-machines) has the commands. Read `benchmarks/scale/steps.sql` during each run.

| Question | The smallest cluster | What to look for |
| --- | --- | --- |
| Do 64 workers give 70% of the rate for each core of four? | 64 machines of 2 cores, and 4 of the same | If one worker is always last at `exchange`, let the ranking's worker go on to the next epoch. If the last at `first stage` varies, the machines do. |
| Do 1,000 workers stay within 2 s, with 50,000 queries a second? | 100 machines with 10 workers each, 1,024 shards, 3 coordinators, 2 or 3 serving nodes of 8 cores and 2 senders | From `first stage` to the last `seal` is the funnel, which took 61 ms in an empty epoch. From `sync` to `propose` are the relays. |
| Is 200 ms the right epoch from 20 to 95 workers, and 96 the right number for groups? | The same 64, with `--grouped-from 20` and without | Cores at a fixed rate |
| What does a missed review's rollback cost 1,000 workers? | The same 100 | The time without a commit |
| Does ten times the load fit 128 cores? | 80 cores of workers, two serving nodes of 24, and senders | The serving nodes' lag |
