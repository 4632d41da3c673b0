# Committing an epoch, and recovering from a failure

**Problem.** Three replicas of each of 256 shards must agree on every committed epoch, through crashes, pauses, lost messages and disks that
come back empty or old. Commits should resume within 2 s of a kill.

**Today.** Each worker tells the coordinators what its disk holds. One Raft record commits an epoch and its source offsets once all replicas
that are in sync have it. After a failure or a lost message, a new generation starts from the last commit, and only a replica that has
reported that epoch may lead.

## Decisions

The alternatives below were reasoned through, not built. [Recovery times](recovery-times.md) has the measurements of the result.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who collects acknowledgements? | Every worker tells the coordinators what its disk holds, in its heartbeat. Each heartbeat says everything, so none needs repeating. | Followers acknowledge to the shard's leader, which reports: one more hop, and the coordinator cannot see who is late. |
| Who may be promoted? | A replica whose reported head covers the last commit, judged by the list of where each generation was cut off. | Any member of the logged in-sync set: that believes an old disk. |
| How does a lead move? | [At a barrier](moving-work.md), within the generation. | By a new generation, which we did first: every move paused all commits. |
| What does a new coordinator do? | It starts a generation. | Going on with the old one: two leaders could then send different plans for one epoch. |
| How does a replica catch up? | It pulls, and keeps the deltas that arrive meanwhile. The coordinator only sees its head move. | A transfer that the coordinator directs: more state in the log. |
| What if a message is lost? | The barrier counts the messages before it, so the epoch stalls and is rolled back. | Retransmission: buffers, and a second way to fail. |
| What if a view throws? | The generation ends and the process lives. A view that fails again is [suspended](containing-failures.md#suspending-a-view). | Halting, which we did first: one unsupported view stopped all three nodes. |

## Wrong guesses

- **Monotonic time is positive.** A timer started at 0. The simulation gives each process a random
  origin, and 14 of its first 24 seeds never readmitted a replica.
- **Partitions can be spread by position.** A weighted share that depended on the partition count moved
  partitions between lanes when one was added, and events were counted twice. The simulation
  caught it at once, before it was committed. Partitions are now dealt out in order.
- **The busiest node is the slow one.** The first balancer relieved any worker that was over 90% busy
  and 15 points above the rest. With any backlog some worker always is, because all wait for it. On
  six equal machines with no fault it started 25 generations in 200 s, and lag grew past 39 s where it
  had been 0.45 s. The next version acted only when the others were mostly idle, and [today's rule](moving-work.md) makes small moves that cost no pause.
- **A returning node is a relief.** Its code is not compiled yet. With a full share it held the
  cluster at 310,000 to 420,000 events a second for 10 to 15 s, and freshness took 26 to 35 s to
  return. Starting at an eighth of a share left a stall of 1.9 to 3.2 s for its first epoch. It now
  rehearses on real events first.
- **Silence is the only sign of death.** Waiting 1 s for it left stalls of 1.8 to 1.9 s. A refused
  connection after 0.15 s of silence brought them to 0.8 to 1.3 s.
- **A future's callback runs on the loop that completes it.** It runs on the caller's thread if the
  future is already complete. Two writes then took one id: a confirmed transaction was lost, and one
  refused with 40001 took effect. The simulation has one thread and cannot show this. The black-box
  checker found it once in 80 faults.
