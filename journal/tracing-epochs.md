# A lasting trace of epochs

**Problem.** Which step an epoch waits for, and for whom, could only be found with [a throwaway patch](runs/where-the-time-goes.md) that knew one machine's clock. Runs on many machines cost too much to be repeated for a missing figure.

**Today.** Each worker's result names five moments on its own clock, and its report after the fsync two more. At each commit the leader sorts the members by each step, and keeps the median and the last for 512 epochs. That is `tidemark.epoch_steps`. It takes no message of its own, two clock reads for each poll, run of a stage or batch of deltas, and eleven numbers in a report.

## Whose clock

| Option | Outcome |
| --- | --- |
| Count from the barrier's arrival | A worker that was stopped gets its barrier late, and then looks as quick as any. |
| The time of day | Machines differ by more than most steps take. |
| When reports reach the leader | Relays hold them for their whole group, and only the last two steps are reported at once. |
| **The soonest barrier** | Chosen. For each worker the leader keeps the least difference between its sending and that worker's receiving, and lets it drift by 0.02%. |

So `barrier` is the delay beyond the least that was lately seen. A link that is always slow shows in `propose` instead. A relay that stalls makes its whole group late, and the last of them need not be the relay.

The last worker of a step may only have waited for another. Read the steps in order, and blame the first in which one stands out.

## What it costs

On twelve small workers, making the whole result was 1.2% of the control loop's samples, and all clock reads 0.6% of those and 2% of the lanes'. Most of these were there before. [The main job](runs/sixteen-nodes.md) stayed within its range.
