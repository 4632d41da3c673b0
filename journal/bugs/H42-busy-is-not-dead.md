# H42: a cluster that was short of CPU time took its workers for dead

**Problem.** With 200 small nodes on 28 cores, commits stopped for over 20 s around `ALTER SOURCE`, which then got `40003`.

**Today.** A silent node is asked whether it is only busy, and is then waited for. Six runs of six finished with right answers, and
none gave up a worker.

## The seven runs

| Build | Runs | Outcome |
| --- | --- | --- |
| dea36749, in turn with release 0.3.0 | 3 | `40003` in each. The release got through its three, on 23 to 24 cores, but was never fresh. |
| 9ad8065c, on another machine | 1 | It began 32 s behind, and was fresh after 31 s, with right answers. Its logs have 380 dropped connections to workers. |
| The last builds before 0dbbeebd | 3 | `40003` in each. |

## Causes

A cold worker needs about 4 CPU seconds to start, take the first placement and compile the views. All 196 do each of these steps at the
same moment, so a task of 0.3 s on the control loop lasts over 2 s.

1. That loop sent the heartbeats and, since 951e80d8, also the receipts and the answers to hellos. After 1.5 s its peers dropped their
   connections, and after 1.75 s the leader gave it up. A busy relay made its whole group seem deaf.
2. Each such verdict started a generation, in which all workers decoded a placement, rolled back and compiled the views again. That made
   the next ones late. One run went through eight generations in 23 s.
3. Small workers ran with `MethodHandle.CUSTOMIZE_THRESHOLD=-1` (9fb9784b), which we took to mean "never". The JDK's pregenerated
   invokers take it for "at once". Jackson makes a new handle for each record that it decodes, so each record defined a class. Placements took
   11% of eight workers' samples, beside full collections for the metaspace.

**Our wrong guess** was that the third cause was all of it. The run with eight generations was the one without that option.

## Options

| Option | Why not, or why |
| --- | --- |
| Longer limits | Every real failure would be noticed later, and a fuller machine would pass them again. |
| Limits that follow how late the other workers are | When all become busy at once, no late heartbeat has arrived yet. Not built. |
| Heartbeats from a thread of their own | A wake-up more for each, and a loop that hangs would seem healthy. Not built. |
| `TCP_USER_TIMEOUT` in place of receipts | A proxy acknowledges for a peer that has gone. Not built. |
| **Ask only when in doubt** | It costs a healthy cluster nothing. A node that is paused, cut off or blocked does not answer, and is given up as soon as before. |

The network's own thread answers. It gives the loop a task, and says "busy" if that still waits after 50 ms while the loop's CPU time
has risen. The answer keeps connections open, keeps the worker in, and stops the stall detector's clock, for at most 10 s.

The stall detector also blames a worker only for its own share of a wait. Before, it blamed whoever was at work in the sixth second.
A round of `ReadingLoop` now ends after 20 ms. These two were not measured apart.

At first each report began the 10 s anew. In the simulation, one worker that was busy for 3 s at a time then kept its full share, and
held up all 21 writes of a minute. `SilenceBudget` adds such silences up, unless half of the workers have some. That worker now holds up
three writes. The 200 nodes have not been run with it.

## What remains

- Two of the six runs still dropped about 130 connections, without a rollback. Their logs were not kept.
- One run, which its host disturbed heavily, changed its leader once before the first epoch.
- A worker whose lane gets no CPU for 6 s, while all others do, is still left out.
