# Failures at peak

**Problem.** Failures had been timed at half of a cluster's best rate, and one at a time. The goals are set for 70%, and for a second fault 8 s after the first.
[Performance](runs/performance-up-to-0.5.0.md#losing-a-machine) has the commands and today's figures.

**Today.** Other workers stand in for a failed one's replicas after a second. Lost rows and deltas are sent again. A restart of all nodes still misses its goal.

## Where the time goes

Five nodes on 10 cores at 2.2 million events a second, in seconds after the fault, in two runs:

| Fault | Raft gives its leader up | The generation is proposed | It commits |
| --- | --- | --- | --- |
| A worker is killed | | 0.35 to 0.37 | 0.69 to 0.80 |
| The leader is killed | 0.31 to 0.34 | 0.35 to 0.37 | 0.67 to 0.78 |
| The leader is paused | 0.40 | 1.00 to 1.04 | 1.43 to 1.59 |

All meet their goals, so detection was left alone: a shorter wait would only suspect more busy nodes. A kill is noticed about 0.2 s later than the timeouts explain. The likely cause is that a process keeps its sockets
until its memory has been freed.

## The second fault

Of five nodes, any two share three tenths of the shards. Replicas waited 20 s for their worker, so a second kill left those shards with one, and commits waited for a rebuild.

| Option | Verdict |
| --- | --- |
| Commit on one replica meanwhile | Gives up a promise. |
| A witness that logs deltas without the shard | Needs no copying, but a new kind of replica in recovery. Not built. |
| Move the replicas for good, but sooner | Each crash would reshuffle the cluster twice. Not built. |
| **Add stand-ins, and drop them if the worker returns** | Commits resumed after 0.79 and 0.70 s, against 5.99 s in one run without. That run was also 4 s behind already. |

It is a race. On a host that withheld CPU time, the cluster was 4 to 5 s behind, the stand-ins were not done in 8 s, and commits took 2.8 s. More state loses it too.

## The return

Two nodes that start on the cores of the others took the lag to 3.35 s. Their loaders ran at the priority of queries, ahead of the others' lanes. As bulk work, the lag was 2.01 s. That is one run each, on builds that differ in more than this.

## A restart of all nodes

Three nodes on 8 cores were fresh 39 s after the command that started them, and 43 and 51 s with the changes below. The cores are full throughout.

| Step | s |
| --- | --- |
| The command and the JVMs start, and the coordinators meet | 4 |
| The workers load their replicas, and replay up to 20 s of log | 6 to 10 |
| Cold code takes in less than arrives, beside 4,000 logins and the 600,000 queries that came due | 8 to 13 |
| Catching up, at 4 to 6 million events a second | 18 to 22 |

- **A class cache for ZGC** cut the CPU time of starting a scratch cluster from 10.3 to 8.0 s, and to 9.6 s with classes linked ahead. These are single runs. The first is kept, though no restart under load showed a gain.
- **The protocol's checksum** takes 0.5 s, and now runs beside the parsing of options. It was not timed by itself.

Each second of the first three steps costs about two in all, so 30 s needs 5 to 10 s less there. A shorter log would cost CPU time all day, and was not tried.

## Lost messages

A broken connection loses what it was carrying. The epoch then waited a second, and all workers rolled back. `Retransmitter` numbers rows and deltas by epoch and receiver, and keeps them until the commit. If that is late, it sends the count, and the receiver asks for
what it lacks. An epoch that commits within 0.2 s sends nothing more than before.

In `LostMessagesTest`, losing one message in 37 rolls nothing back. Acknowledging in the transport would cover all channels, but its receipts come only once a second, so it would keep ten times as much.
