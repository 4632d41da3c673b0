# Machines that are short of CPU time

**Problem.** [A thousand small workers](runs/many-machines.md) on 100 virtual machines took in a fifth of the load, and began 25 generations in four minutes. At any moment five to ten machines lost about half of their CPU time to their hosts, and which ones changed every half minute. Stage 1 took the median worker 80 ms, and a worker on such a machine a second.

The rule for [leaving workers out](../docs/internals/flow-control.md#who-is-left-out) made it worse:

- Such a machine stands still for 0.1 to 0.4 s in 2.5, and the rule asks for 0.6. So its ten workers were named one at a time, whenever one passed the limit.
- Each came back after 4 s, because a worker that leads nothing looks well.
- Each naming rolled back after 2.3 s, and a generation needed 3 to 5 s for its first commit. Five in a row committed nothing.

| Option | Why, or why not |
| --- | --- |
| A lower limit for leaving out | Ten machines out would leave a third of all shards with two copies, and dozens waiting for a machine that is out. |
| Leave a machine out whole, and for longer | That was our first plan. It ends the rollbacks, but misses the milder machines, which held most epochs. |
| Lower weights | They act only in a backlog, and a worker with one lead has it or not. It also goes on relaying. |
| Judge by the trace of steps | It knows who was last, but not whether a hot key was the cause, and only once the epoch has ended. |
| **Take the leads, and keep the copies** | Chosen. As a follower such a machine adds 10 to 250 ms to a commit. Nothing rolls back, and no copy is lost, so a wrong verdict costs little and the limit can be low. |

`StarvedMachines` judges a machine by its median worker, so one process's pause names nobody. With groups, a worker that is left out is now waited for as long as a rollback would take.

## The constants

The median machine read under 10 ms. Those that lost 0.7 of their two cores read 60 to 90 ms, and those that lost a whole one 150 to 400.

| | Second run | Since |
| --- | --- | --- |
| The limit | 100 ms. Machines just below it were most often the last. | 70 ms |
| The term | 30 s. The same machines came back and went again, one of them three times, and each change of a relay costs an epoch half a second of handshakes. | 2 minutes |

We also tried to end a term as soon as the machine was quiet and the median lane was over 40% busy, since two of 64 large workers had stayed idle through a backlog for nothing. That swung: a machine is quiet because it was relieved. There were 20 reliefs in 100 s, four of them of one machine.

Where more machines were starved than may be relieved, a far worse one first took the place of the mildest. That swung for the same reason, every 2 s. A machine now gives its place up only after 20 quiet seconds. Run 4 still had 69 reliefs in eleven minutes.

A shard whose three replicas all lie on relieved machines keeps its leader. A new leader of the coordinators starts with no machine relieved.

## What was changed with it

None of these was run by itself on many machines.

| Seen | Cause | Change |
| --- | --- | --- |
| An event was priced at 0.3 ms, and lanes were held to 2,000 to 4,000 for half a minute. | The price was that of the slowest worker by the clock. | An eighth of the workers may be held up without raising it. Their own CPU time still counts, so a hot key does. We first capped each at twice the cluster's ratio of time to CPU time, which did not prevent it: on ten workers to two cores that ratio is ten. |
| Two rollbacks for cuts that were none, at 160 workers | A slow worker was told to call all others, and 160 handshakes silenced it. | Among over 16, the two ends first call each other. A real cut is found one silence later. It still needs the handshakes, which 1,000 small workers may not manage in time. |
| Network threads took twice the CPU time once ingest was behind. | Every worker then pinged six peers ten times a second. | Once a heartbeat, and one sample instead of four. |
| A serving node sent 12,000 packets a second at rest. | It renewed all feeds four times a second, at once. | Many take turns. |
| The leader spent 43% of its loop's time on reports, and sent 13 MB/s. | Each read of `tidemark.nodes` brought every worker's storage and progress. | Those have a request of their own. |
