# B36: a costly view is noticed late

**Found by** the measurements of [falling behind](../falling-behind.md). A review of the design named the cause.

**How it showed.** 30,000 events for a formula over an aggregate left a plain view of the same source 10.9 s stale. Three cold nodes and the broker shared three busy CPUs.

**Cause.** The leader judged only epochs that had committed, and the costly view delayed just those. After the verdict, each lane still finished its shard before the rollback.

**Fix.** Lanes count a view's time also between the rows of a formula, and a worker reports the costs so far of an epoch that is past its deadline. The leader applies its strictest rule
to those (`CostReview`), rolls back, and starts the view with 16 rows. A lane leaves its shard when the generation ends.

| With | The plain view's worst age, in one run each |
| --- | --- |
| Nothing | 10.9 s |
| Reports and stops between operators' steps | 5.5 s |
| Also between a formula's rows | 3.5 s |

**Test.** `CostlyOnsetTest`, which failed without the leader's part. Its first version passed without any fix, since its formula made long strings, and those already go through a queue.

**Not taken.** Lanes could put a view's rows off by themselves once it is over its time. But only the leader knows whether the view may be unreadable.

**Cost.** A view that takes over a second of CPU for one batch now causes a rollback, where that epoch used to commit late.

**Left.** The verdict needs a second of the view's CPU time, and the rollback takes as long again on cold nodes. A costly formula over groups that a join reads in place never waits, and was not worked on.

**A trace of the rest.** With three CPUs to itself, the script's view was 2.7 s stale. The verdict came 0.84 s after the last commit, the next generation's first commit 0.75 s later, and the source was fresh after 0.57 s more.
A verdict after half the CPU time could gain at most 0.4 s. It would also hit ordinary views, since cold code took up to 0.35 s for a few rows in other traces. So it was not built.
