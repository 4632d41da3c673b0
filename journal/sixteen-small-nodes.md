# What sixteen small nodes spend

**Problem.** Sixteen nodes of one core took 12 to 15 cores for the main job, and three nodes take 5.6. The goal is 1.5 times that. [The runs](runs/sixteen-nodes.md) have today's figures.

## Where the cores go

These are single runs of 143799756 on 32 quiet CPUs, in the 45th to 53rd second of load.

| Cores for | 3 nodes | 16, with 200 queries a second | 16 and a serving node | 16 gateways, catching up |
| --- | --- | --- | --- | --- |
| Lanes, and the serving node's applying | 2.37 | 2.91 | 3.72 | 3.63 |
| Gateways' loops | 1.38 | 0.22 | 1.64 | 3.43 |
| Answering reads and confirmations | 0.10 | 0.14 | 0.19 | 1.56 |
| Workers' control loops, rows and deltas | 0.31 | 1.06 | 1.30 | 1.08 |
| Coordinators | 0.16 | 0.31 | 0.35 | 0.29 |
| Fetching | 0.20 | 0.52 | 0.60 | 0.25 |
| Compilers | 0.17 | 1.27 | 1.18 | 1.47 |
| All, with the rest | 5.6 | 7.6 | 10.7 | 15.1 |

## The roofline of a remote read

Counted on one of sixteen gateways with 3,125 queries a second, a round of 4 ms sends 4.4 batches of reads and 2.0 confirmations. Four peers are the fewest that could hold all the shards which a node lacks. A join's two sides already travel together, and
each batch is answered on the thread that received it. So only a longer round would save messages.

That makes 26,000 exchanges a second in all. A bare exchange costs about 50 µs on these virtual machines, which is 1.3 cores, and we pay about 3.5. Add the 1.4 cores that three gateways need for the same clients to the 7.6 above, and
**sixteen gateways could not meet the goal even if remote reads were free,** unless the rest got cheaper too. So queries should go to serving nodes, and the work went into the epochs.

| Not built | Why |
| --- | --- |
| Reads that ride on the confirmation | By arithmetic it saves one exchange of 6.4. The two coordinators' nodes would answer a third of all reads, with one core each. |
| A round of 6 ms | It saves about a quarter of the exchanges, and leaves no room for a p99 of 10 ms. |
| Reading these sockets without Netty | Netty is 11% of the thread that answers. The kernel is 31%, and the store 22%. |

## Epochs were half as long as we thought

[Longer epochs from nine workers on](shorter-routes.md) had been lost when the planner was rewritten, and no test noticed. We found that only by counting messages: the leader sent twelve barriers a second, not six. `Assignment.timings` is now the one source, and `EpochLengthTest` counts epochs.

Fetches were 45 ms apart whatever the epoch's length. They now follow it, so an epoch has two.

## The codec

A record was written through one method handle and two indirect calls for each component. Java makes a class of each handle that is used often, and compiles it by itself. In a cluster of twelve, the codec was a fifth of a worker's control loop, and a tenth of
the coordinator's and of the thread that answers reads. `RecordCode` now makes one class for each record, with the calls that one would write by hand. The bytes are the same.

Twelve nodes shared six CPUs of a busy machine, with 60,000 events and 6,250 queries a second. These are cores, after 50 s of load.

| | All | Lanes | Control loops | Control loops, as a share of the lanes |
| --- | --- | --- | --- | --- |
| Before, two runs | 2.96, 2.89 | 0.65, 0.61 | 0.49, 0.49 | 0.76, 0.80 |
| With `RecordCode`, one run beside a build | 3.48 | 0.77 | 0.52 | 0.68 |
| … and epochs of 120 ms instead of 80, one run | 2.49 | 0.53 | 0.41 | 0.76 |

The build slowed every thread of the second row, so only its share says anything: the codec may save a tenth of a control loop. **That is thin evidence.** Of two more runs, one was sampled before its load and the other was starved by other work. The fetches' pace was not measured by itself.

## The compilers

A node optimises about 4,000 methods in some 25 CPU seconds, and the cost is spread over all packages. The warm-up of one core gets through two thirds. Most of the rest it has run, but too seldom. Five nodes ran with one CPU each and different warm-ups, and then took 300,000 events and 12,500 queries a second. It is one run.

| Warm-up | Code optimised after it, MB | … that it had never run | Compilers in the first 30 s of load, CPU s |
| --- | --- | --- | --- |
| As before, on a coordinator and a plain node | 2.0, 1.9 | 0.29, 0.26 | 5.8, 6.3 |
| With a gateway that has no replicas, one coordinator, and class loading not optimised | 2.0 | 0.13 | 5.7 |
| … and a third of the thresholds for optimising, on a coordinator and a plain node | 1.9, 1.4 | 0.12, 0.13 | 5.5, 5.1 |

The scratch cluster's new shape is kept. The two options of the JVM gain too little to be worth their lines, and a node that restarts would pay for the lower thresholds. I had expected the warm-up to be short of time for compiling, but with the lower thresholds it optimised half as much again in a quarter more.
What remains after a minute is 0.07 cores for each node, as on three nodes. It is code that runs about a hundred times a second, and has only then reached the threshold.

Those options also made a node's command line longer than 4,096 bytes. Java then shows no arguments for the process, so `cluster down` took the node for dead and left it running. That is fixed.

## Serving nodes by default

The Helm chart adds two from eight pods on. `cluster up --nodes N` promises N processes within its ports, so it only says where queries should go, or that `--serving 1` would make them cheaper.
