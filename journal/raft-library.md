# The Raft library: MicroRaft, not Ratis

**Problem.** One log record commits each epoch, so the log sets a floor under freshness and under the time that a failover takes. We need 10
to 20 records a second of a few kB, a new leader within about 0.7 s, the [restart rule](restart-rule.md), and production code that runs in
the seeded simulation.

**Today.** The commit log runs on MicroRaft, behind an adapter that supplies its clock, threads, network and files. Our first plan preferred
Ratis, because MicroRaft's timeouts are whole seconds. A trial of both decided otherwise.

## The trial

Commit a311c20 holds it, in `trials/raft`; the next commit removes it. Three processes on loopback
commit a record of 3,000 bytes every 50 ms, with fsync. Ratis 3.3.0 runs on gRPC with election
timeouts of 350 to 500 ms, and is otherwise untuned. MicroRaft 0.9 runs as the `consensus` module,
with a timeout of 400 ms. The three columns ran at the same time, on a busy machine with 32 cores
(load average about 9).

"With the rule" on Ratis means that a restarted process commits a fresh record through a Raft client
before it starts its server. We found no public way to run a Ratis voter that does not vote.

| | Ratis | Ratis with the rule | MicroRaft with the rule |
| --- | --- | --- | --- |
| commit, median of about 295 | 4.0 ms | 4.1 ms | 2.2 ms |
| SIGKILL of the leader to the next commit: best / median / worst of 20 | 501 / 726 / 825 ms | 505 / 691 / 893 ms | 428 / 462 / 507 ms |
| process start to caught up, median of 20 | 2.8 s | 3.3 s | 1.0 s |
| a follower returns with an old disk (one try) | not caught up in 15 s | 4.4 s | 0.7 s |
| a follower returns with an empty disk (one try) | 2.8 s | not caught up in 15 s | 0.8 s |
| all killed; one disk is old, one voter is behind, the third starts 15 s late (three tries) | commits without the third; **39 records lost** each time | no commit in 15 s with all three back | waits for the third; none lost |
| threads in the leader's process | 79 | 81 | 37 |
| size of the library's jars | 20 MB | 20 MB | 0.2 MB |

We did not find out why Ratis left a follower behind in two of the four single tries. The last
scenario would need the rule's second half on Ratis, which means reading and exchanging its segment
files before its server starts. That was beyond the trial's time.

## The choice

MicroRaft. Its clock, executor, transport and store are all ours, so it runs in the simulation, and
a voter can be started from any log that we hand it. Ratis has its own threads, clock and files.

The price is an adapter (the package `consensus.raft`) that calls a few public methods of MicroRaft's `impl`
package, all from `RaftEngine`, and recognises four of its task classes, in `LoopExecutor`. An
upgrade must pass the simulation again, at many seeds.

| What MicroRaft 0.9 does | What the adapter does |
| --- | --- |
| Counts timeouts in seconds | Runs its clock 20 times too fast, and stops it while the loop is stalled |
| Syncs on its own thread, so a slow disk silences a leader | Syncs on another loop, and holds back votes and acknowledgements, not requests or heartbeats |
| Raises a losing candidate's term again and again | Sends the candidate back to pre-votes, with a limit that doubles |
| Ignores the term in a refused pre-vote, so two survivors can block each other for ever | Adopts that term. `ElectionTest` has the case, and fails without this |
| Acknowledges a deposed leader's snapshot to a leader that may not exist | Drops such snapshots. A search of 30,000 simulated runs logged this 53 times |
| Does not answer the offer of a snapshot that it has passed | Handles the offer as a heartbeat |
| Logs a state machine's exception and goes on | Halts the node |

## A wrong guess

We expected pre-votes to make split votes rare. The third seed of the failover test took over 700 ms.
MicroRaft checks for a dead leader on a fixed period, so voters that start together stay in step and
stand at the same moment. That period now has jitter, and a candidate that is refused gives up early.

Simulated time from the leader's crash to the next commit, over 5,000 seeds each:

| voters | each write waits | median | 99th percentile | worst |
| --- | --- | --- | --- | --- |
| 3 | up to 0.1 ms | 433 ms | 497 ms | 618 ms |
| 3 | up to 20 ms | 476 ms | 539 ms | 647 ms |
| 5 | up to 0.1 ms | 430 ms | 475 ms | 534 ms |
| 5 | up to 20 ms | 467 ms | 519 ms | 581 ms |

## Timeouts that adapt

A fixed 400 ms was wrong for starved processors. With three clusters on ten shared cores (load
average 100), the fault checker restarted all nodes, and each new leader was deposed within about
1 s while it started its generation: terms 18 to 26 in 12 s, and no commit for 30 s with three nodes
and 66 s with five. In another run a restarted worker missed its first epoch by 2 s and was left
out, twice in a row.

A longer fixed timeout would cost every real failover that time, so three limits now adapt. The
factors are judgement; we compared no others.

| Limit | Normal | Longer when | Normal again |
| --- | --- | --- | --- |
| Leader's silence (`Backoff`) | 0.4 s | doubles for each leader lost within 10 s, up to 4.8 s | halves with each 5 s of one leader |
| Overdue epoch, in release 0.1.0; [since replaced](moving-work.md#what-is-left-of-the-controllers) | 2 s | 6 s in a generation's first five epochs, if a node is still at work; four times the usual epoch, up to 8 s | after a few quick epochs |
| Worker's silence (`WorkerHeartbeats`) | 1 s | 2.5 s for a node that was heard again after 1 to 4 s | after 20 s |

MicroRaft's timeout is fixed at its start, so `Backoff` slows its clock. Heartbeats keep their
period. In `ElectionTest`, 30 stalls of the leader of 1 s each cause under 15 elections, and 15 s
later a crash is again made good within 700 ms.

We ran the fault test's workload twice afterwards, on a machine whose 32 cores were far overloaded.
Neither run gave a wrong answer. **Both broke the promises about time, already before the first
fault**, so they do not show that the test passes on two free cores.

| Run | Load average | What we saw |
| --- | --- | --- |
| not pinned, 5 faults | 145 to 170 | After all nodes restarted, two leaders in 2 s, and the second stayed until the next fault. No node was left out in a generation's first epochs. Health still took 39 s, and 50 s after the leader's kill, where the restarted coordinator was admitted 25 s after its start. That kill came after false alarms, and the next generation 1.6 s after it. |
| pinned to two cores that others also used | 170 to 195 | Not healthy 60 s after the first fault. Two nodes missed even the 6 s limit. |
