# One scheduler

In release 0.3.0, 26 classes decided how much work an epoch takes in. On a worker, bursts, queued input, a backfill's loads and writes each had a clock and a
budget of their own. Those added up: 400 ms for queues in every stage, 100 ms for a load in every shard, and 50 ms for every view's burst. One more throttle shrank
them all when epochs took seconds.

**Today** the coordinator puts one deadline into each plan, the time for which it sizes the epoch's events. Each worker's `EpochScheduler` has that deadline, one bound in
bytes for a stage, and one account for each view. Work that can wait draws on those through a `TurnBudget`, and gives way by its `Priority`.

| Was | Is |
| --- | --- |
| `FanOutBudget`, `ViewAccounts` and `EpochBudgetShare` | `EpochScheduler` |
| `Allowance`, and a second copy of its rule in `Feeding`, with its own thirty-second of the heap | `TurnBudget` |
| `SmallSteps`: 400 ms in each stage, in steps of 50 ms | The deadline, and the scheduler's one slice |
| `BackfillScan`: 100 ms for each view in each shard | Half of the deadline, for all |
| `WriteRoom`: 200 ms, and 400 ms for a first turn | Half of the deadline, and all of it |
| `EpochBudgetShare`: 600 ms | One and a half deadlines |

That removes five time constants and one share of the heap.

## What it cost

Both builds ran at the same time, on two CPUs each of a machine with a load near 70. Each had three nodes of 1 GiB and a table of 600,000 rows. The figures are seconds, in three runs.

| | Before | After |
| --- | --- | --- |
| The `INSERT` | 9.3, 9.1, 8.4 | 9.4, 8.4, 8.4 |
| A view over the table | 3.2, 3.5, 2.9 | 3.4, 3.4, 2.9 |
| A view over that view | 2.4, 2.8, 2.0 | 2.6, 2.5, 2.1 |
| An index of it | 3.3, 3.6, 3.3 | 3.2, 3.8, 3.3 |

In seeds 1 to 3 of `CostlyInputTest` with `-Dcostly=40000`, on four shared CPUs, the bystander waited at most 3.9 s before and 4.0 s after. With both builds on those
CPUs at once it waited 15.0 s before, which fails the test, and 7.8 s after. Each is one run.

The main job was not measured. Its operators make no bursts, and its events' path has gained no work.

## Options

- **Running the lanes' tasks in order of priority.** A task passes rows to the next within one run of a shard, so their order is fixed. A priority is instead the point in the epoch at which its work stops.
- **Only a deadline, with no slice for bursts.** One burst would then fill every epoch up to the deadline, and make all other views 0.4 s stale. This was not built.
- **Only a deadline, with no bound in bytes.** Rows that have been sent must be taken by later stages and by the replicas, whatever the time is. So the bound stays, and still shrinks after an overrun.
- **Stopping all work at the deadline.** Events fill each epoch of a backlog up to it, so a burst in a late stage would never end. Each turn gets 2 ms, and each burst a megabyte.

## What is left

Of the 26 classes, 25 are left, and [falling behind](falling-behind.md) has added four that decide how much is taken in: `PacedViews`, `CostlyViews`, `InputQuota` and `PacedInput`. That made 29.
`EpochSizer` has since taken over the two controllers of `BackfillPacing`, with the rule that it had for bystanders. So 28 are left, and three constants have gone. The rest of that class, `IngestTrend`, only tells whether ingest gains ground.

We had expected it to replace five, and it replaced none. Four of the 25 no longer decide by a clock or a budget of their own how long work goes on: `TurnBudget`, `Feeding`, `SmallSteps` and `WriteRoom`,
though the last keeps its room in bytes.

| Still separate | Why |
| --- | --- |
| `Overruns`, `Lag`, `Backpressure`, `SourceAlignment`, and slowing in `ViewFailures` | Critical views, views without neighbours and upsert sources still slow their inputs through these. Pacing bounds only a view's input, and not what an operator makes of one row. |
| `EpochLength`, `EpochSizer`, `DiskPacing`, `DiskHogs` | They are on the coordinator, and go by the whole cluster's time to seal, which no worker sees. They have not been merged. |
| `SourcePump`, `SourceReading`, `PollPace` | Events are read while the epoch is open, before its deadline starts. |
| `WriteSequencer`, `EvaluationSlices`, `MeteredReader`, `TableWaits` | They bound one statement, or wait for commits. |
| `RowCost`, `Passes`, `HeapGuard` | They bound memory. |

`PendingWork.step` is how queues, held changes, expansions and unnests take their turns. Rankings, `now()` filters and a join's ordinary backlog still ask their budget from loops of their own.
