# Recovery times

**Problem.** The simulation shows that recovery is right, but not that it is fast. Commits should resume within 2 s of a kill and within 4 s
of a silent failure, and queries should go on meanwhile.

**Today.** A refused connection marks a worker as dead without a full second of silence. A restarted worker runs the pipelines on real events
before it rejoins, and then takes its share in steps. The rules for balancing and for refusing queries that appear below have been replaced
by [moves at a barrier](moving-work.md) and [a queue](admission.md).

These runs of `bench failover`, at the standard load on separate machines, led up to [release 0.1.0](runs/cluster-0.1.0.md#failures). They show
that a worker's return did more harm than its loss, because its code was not yet compiled. They also show a kill's stall falling from about
1.9 s to 0.5 to 1.3 s, and defects that only long runs or separate machines revealed. [Losing a machine under
load](losing-a-machine.md) has later runs.

## What to measure

A stall ends at the next epoch that brings events, since a new generation may commit empty ones
first. Lag is the age of the oldest missing event, which is stricter than a percentile. The benchmark
keeps a timeline and is told nothing about faults, so any tool can inject them.

## What the runs found

| Build | Worker killed | Worker paused | Freshness |
| --- | --- | --- | --- |
| d923506, 3 tries each | 1.8, 1.9, 1.8 s | 1.5, 3.2, 3.6 s | stale for 26 s or more; lag piled up to 22 s |
| 7522431, 1 try each | 1.9 s | 1.4 s | lag 39 s and rising, with no worker failing |
| 67bd51b, 10 tries each | 0.8 to 1.3 s | 1.6 to 1.8 s | lag 5 s at most; the return stalled commits for 1.8 to 3.2 s |
| 10ae9ba, 5 kills | 0.5 to 1.1 s | not run | lag piled up to 8.3 s |
| 20fd7f1, 10 kills | 0.5 to 0.7 s | not run | lag 1.6 s at most, but 2.7 s a minute after the last; returns 0.5 to 1.3 s |

- **The return does the harm, not the loss.** A restarted worker got its full share back at once. It ran
  at 1.9 of its 2 cores, the compiler taking up to 0.8 in a later run, and the cluster fell to 310,000
  to 420,000 events a second for 10 to 15 s. Since 14350ff a newcomer starts with an eighth of a share.
- **A second of each kill's stall was waiting for silence**, though the port refused connections at
  once. Since 14350ff the new generation starts 0.1 to 0.2 s after the kill.
- **Balancing by load made equal workers thrash** (7522431). With any backlog some worker is saturated,
  and relieving it saturates the next: 25 generations in 200 s. Since 67bd51b a worker is relieved only
  if the others are under 35% busy. That threshold was the first one tried.
- **A rehearsal took the harm out of the return** (5682e29). The restarted worker runs the pipelines on
  real events before it becomes a member. The timeouts changed in between too, and the machines differed.
- **Shedding load turned waits into failures.** On d923506, a second gateway kill made queries wait
  up to 2.8 s and the survivors refused none. Since a0f7707 they waited up to 2.25 s, and tens of thousands
  were refused. With more patient shedding, the worst of ten kills refused 9,942 (20fd7f1) and 28,853
  (704d2bc, same machines), and waits stayed under 1.5 s.

Before the release's figures, ten tries of each fault stalled commits for 0.56 to 1.26 s (worker killed, 9246a55), 1.37 to 1.81 s (worker
paused, 704d2bc), 0.94 to 1.36 s (leader killed, 20fd7f1) and 0.87 to 1.18 s (leader paused, 704d2bc). In 20 kills, the tables twice trailed by
2.7 s while a returned worker got its share back. The leader's worst in the release was 1.55 s; its successor shares CPUs with a gateway in that run.

## Losing a gateway

| Build | Kills | Refused by the survivors | Never answered | Longest query |
| --- | --- | --- | --- | --- |
| 704d2bc, without TLS | 10 | up to 29,000 a kill | 32, in one of two runs | 1.49 s |
| cd749e8 | 4 | none | none | 2.22 s |
| d7f0e62 | 5 | none | none | 0.34 s |

- **Refusals** ended with df5f5b2, which gives cold loops and an influx of connections 3 s to settle.
- **Unanswered queries** did not recur once the load probed silent connections (58ae283). That fits a lost reset, but nine
  kills do not prove it: the 32 came once in twenty.
- **The long waits were mostly the benchmark's.** Its two threads salted a password for each of thousands of new logins, and
  its CPU use rose by a core meanwhile. It now salts once (dd60ed3). The gateways' scheduling changed between these runs too.
- **A gateway still refused 2,513 queries with no fault near it**, while a coordinator started on the same CPUs and no query had
  waited 0.2 s. More patience for all would let a spike's queue grow. A loop now gets the 3 s if its statements come at under 1.25
  times their calm rate (e413f56). c9dc9f2 has the same aim, and the next run had both and refused nothing.

## Tried without a clear gain

- Scans at niceness 16 and epochs of up to 800 ms, against 8 and 400 ms: no difference that three faults
  on different machines could show.
- Loading the Kafka client at start (1,300 classes, 0.37 s of CPU on a busy machine). A return then
  stalled commits for 1.6 to 2.3 s rather than 1.8 to 3.2 s, on other machines and a later build, and
  the lag was worse. Class loading is only part of a cold start.

## The checker on separate machines

Five nodes of two cores, 50,000 events a second, four runs, verified with `--unlisted-faults`. No run
had a wrong answer or a lost write.

| Fault | Count |
| --- | --- |
| Power loss of one node | 7 |
| Power loss of all nodes | 8 |
| Partition | 14 |
| One-way partition | 13 |
| Clock an hour off | 8 |
| Disk capped at 10 operations a second | 6 |
| Machine destroyed | 5 |

Two runs (28 and 2 faults) kept every promise. The other two did not recover:

- One lost a coordinator's machine for good and then all power, so the cluster waited, as documented.
  The operator's step, `--lost-coordinators`, could not be parsed. 4df3058 fixes it, and it worked in the
  next run.
- In that next run, replaced machines were given a later build by mistake, with another layout of join
  state. The cluster admitted them. One failed on the same rows in every generation, about once a second,
  and commits all but stopped. Nothing checked that nodes ran the same build; they now refuse a peer with another protocol version. That run also had two
  answers 2.01 and 2.02 s old under a `max_staleness` of 2 s.

## What the long runs found

- **Commits could wait for good** (4 of 2,800 seeds on 20fd7f1: 139, 241, 1324, 1876). Workers heard of a
  commit only once. One that missed the last notice did not know that its replica was behind, so never
  fetched, while commits waited for that replica. Since 24f9bf3 the leader repeats the notice while commits
  wait. The runs of 24 seeds during development were too short to show it.
- **`max_staleness` refused everything after the leader's clock jumped ahead and back** (5 of 10 checker
  runs on 20fd7f1). Gateways took the epoch's time, which never falls, for the present, and compared it
  with the leader's real clock. Since 704d2bc the commit record carries that clock too.
- **`FaultsUnderLoadTest` failed on two cores**, on its time limits only. Three cold nodes were compiling
  at once. Its command, seven times with each option for the nodes (704d2bc):

  | Option | Passed | Slowest return to health |
  | --- | --- | --- |
  | None | 4 | 36 s |
  | Compiler threads at niceness 10 | 0 | 31 s |
  | The optimising compiler's thresholds 20 times higher | 4 | 25 s |
  | No optimising compiler | 7 | 19 s |

  The [launcher](launcher.md) now chooses the last for tiny nodes. The test is unchanged.
