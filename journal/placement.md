# Placing replicas, and moving them under load

**Problem.** The first placement compared every worker for every replica, three times a second, which is 12 million comparisons at 1,000
workers and 4,096 shards. It gave nearly every shard three workers of its own, so there were as many fatal triples of workers as shards.
Each change sent the whole placement to every node. And a lead moved by a rollback, which stalled commits for 0.8 to 1.0 s under load.

**Today.** Runs of shards share their three workers, and each run goes to the emptiest ones. The plan is made only when the workers change,
and nodes are sent only the difference. The sections from [Handing over](#handing-over) on describe release 0.1.0. [Moves at a
barrier](moving-work.md) have since replaced its handovers, its rules for weights and its treatment of hot shards.

## Where replicas go

| Option | Moves when a node joins | Evenness at 12 replicas a worker | Copy sets | Built |
| --- | --- | --- | --- | --- |
| Rendezvous or ring hashing | The least, and needs no state | Random: some workers would get 5 and some 20 | One for each shard | No |
| Fixed groups of three workers | None until three have joined | Exact | One for three workers, so a failed one's load falls on two | No |
| The emptiest worker, shard by shard | Few | 1 apart | One for each shard | Before 2ca340d |
| **The emptiest worker, for runs of shards that share their workers** | The least: doubling and halving each move exactly half | 12 or 13 | Under 1,500 | Yes |

A run is a sixth of a worker's replicas at most, so that its failure spreads over several others. Always taking from the fullest worker is
what keeps a replica from moving twice. In release 0.1.0 the plan was also made again when weights changed. Forming 1,000 workers, choosing
their leaders and then losing ten takes 0.15 s in a cold JVM (`ReplicaPlacerTest`). The check that runs between plans compares one bit set for each
worker.

Nodes get what has changed since their version, deflated once for all of them. The log holds the same.

**Few copy sets made the leads uneven.** A lead moved only to an emptier worker among its shard's three.
With few neighbours, each worker can be level with all of its own on a slope: at 1,000 workers some led 3
while others led 5. A lead now also passes along the shortest chain of workers, and all lead 4 or 5.

## Handing over

| Option | Cost |
| --- | --- |
| A new generation at once, as after a failure | The epochs in flight are done twice, and every reader seeks back |
| Close one last epoch, open one that reads nothing, and start the generation once the last has committed | Sources rest while that epoch commits. Only partitions that change hands seek |
| **Change leaders within a generation** | No rest, but two routings in the exchange at once. [Built later](moving-work.md) |

The second came first, and is still how the lead of the coordinators passes on. It took about 30 lines, and adds nothing to the commit protocol: it is a recovery that finds
nothing to undo. In 6 restarts of a local node by SIGTERM, new events reached the tables after 0.31 to
0.58 s, where 0.2 to 0.3 s is normal.

## Doubling and halving

[Another page](runs/cluster-0.1.0.md#growing-and-shrinking) has the method and the release's figures. The worst lag of each
earlier run, in milliseconds:

| Build | Workers | Doubling | Halving | Removed |
| --- | --- | --- | --- | --- |
| One machine, 1 CPU a worker, 250,000 events/s | 3 | 790 | 1,731 | the old |
| 4be80e1, with transfers below the lanes' priority | 5 | 1,006 | 522 | the new |
| The same | 6 | 1,113 | not reached | |
| 3867209 | 6 | **2,831** | not reached | |
| The same | 6 | 1,438 | 1,874 | the new |
| The same | 6 | 1,005 | 1,326 | the old |

We expected the copying to be the danger. The worst lag came *after* it, in the newcomers' first generation,
8 s after their start. Three things changed together, so their shares of the gain are unknown:

- A move fetched six shards at once, like a repair, and competed with the newcomer's compiler. It now
  fetches one, and rests while commits are slow.
- A newcomer got a full share at once if the others were under 25% busy, which the standard load no longer
  reaches for sure. The threshold is now 8%.
- A shard whose three assigned workers were all new had to be led by one of them, whatever their weight. Its old
  leader now stays on, as a fourth replica.

The four runs since then stayed within 1,139 ms. Their machines were laid out differently, and other work had made
the engine faster, so not all of that gain is due to these changes.

### Why doublings did not end

Two runs did not reach the halving, because the benchmark waits for every worker to lead three quarters of
the mean. In the one that we looked into, a worker led 11 shards of a mean of 21. We blamed the slope above,
but the next such run had the chains.

Polling `tidemark.progress` showed that a healthy cluster reports a few hot shards, and not always the
same. Each step of a newcomer's weight copied that moment's list into the leads, at four or more ordinary shards
each, and nothing undid it after the last step. A test shows this mechanism; the two runs' logs are gone.

| Option | Result |
| --- | --- |
| The benchmark excuses workers that report a hot shard (82f8fc9) | A weaker test, and the leads stay skewed by a snapshot. Taken back |
| **A shard counts as hot only once its leader has needed relief** (cd749e8) | All twelve workers lead 21 or 22, with hot shards reported as before |

A later run failed to end for a new reason. [Levelling](balancing.md) in a backlog of ten seconds had set two workers to
74 and 83. Weight came back only to a node that was less busy than the others, and levelling had made them equally
busy. Both got it back only when the load ended. Now a node also gets its full share if it would be under half busy with
it (d7f0e62). In a later run, weights of 89, 75 and 64 were all back at 100 after 30 s. We did not loosen the benchmark's wait for full weights instead.

## Rolling restarts

The first one under load kept its freshness, and showed three defects that idle tests could not. Each column is one run of
twelve nodes.

| | cd749e8 | d7f0e62 |
| --- | --- | --- |
| Most replicas on a worker, of a fair 128 | 240 | 128 |
| Most leads on a worker, of a fair 43 | 133 | 74 |
| Clients that got a reset instead of `57P01` | 1,043 | 0 |
| Queries refused | 2,513 | 0 |
| Worst lag | 1,817 ms | 989 ms |
| Longest query | 3,360 ms | 456 ms |

The first run's replacements overlapped its restart by mistake, which shares in its worst lag.

- **A new leader took newcomers for slow nodes.** The log holds weights but not their reasons, and a slow node gives up
  replicas. Storing the reason would change the log's format. Taking every low weight for a newcomer's would triple a slow node's
  share at each election. Instead a worker now reports whether it has had a full share yet. Its 8 s at each weight
  also count across generations, since the restarts began a new one every few seconds (b45a5fa).
- **Closing a socket with unread input resets it.** A query that crossed the gateway's last message then failed with `08006`, which
  does not say whether it ran. The gateway now reads on for 250 ms (8244cab).
- The refusals and the long queries are in [recovery times](recovery-times.md#losing-a-gateway).
