# Reprocessing inside live epochs

**Problem.** A replaced view must be computed again from all of its history while the old version stays fresh. It must then switch, together
with its dependents, in one commit.

**Today.** The new version is a hidden view whose backfill runs inside the live epochs, in the time that live events leave. This page calls
that a *build*. Two later decisions add to it: a replacement [keeps the state of unchanged operators](keeping-state.md), and it [fails
rather than lose history](history-that-is-gone.md).

## Where the history runs

| option | for | against |
| --- | --- | --- |
| **Inside the live epochs** (built) | The new version is one more hidden view. Its state and offsets commit with every epoch, so replication, recovery and resuming need nothing new, and the switch is one change of the catalog. | History shares each epoch's budget, so epochs are full and freshness worsens while it runs. |
| Epochs of its own (not built) | Live epochs stay small. History could use long epochs, which combine better. | A second barrier, commit record and rollback for each shard, and a join of the two lines of epochs at the switch. It would still share the cores. |

I did not build the second, so I have no figures for it. The nearest thing that I could measure is
the first view on a source, which has every epoch to itself: 200 million events took 17.7, 23.3 and
23.8 s in three runs. The replacement did 232 million in 27.9 s beside live traffic, about as fast as
the slower two. So separate epochs could have bought freshness but little time, and freshness
stayed within its 2 s while no node failed.

## Measurements

Three nodes of 3 GB and 256 shards on one machine of 32 cores, **whose load average from other work
was about 200**. The built-in generator made 450,000 orders a second in 12 partitions, starting 200
million orders in the past, with 500,000 sellers. Only `seller_revenue` and `top_sellers` existed,
and nothing decoded JSON, so this is less than the standard load. One client looped over a look-up,
a join of the two views, and the offsets. Freshness is the age of the slowest partition's next event.
Each row is one run, at d65d60a.

| phase | took | freshness p50 / p99 / max, ms | look-up p99, ms | errors, mixed reads |
| --- | --- | --- | --- | --- |
| before | | 184 / 454 / 688 | 27 | 0 |
| replacing, 232 million events | 27.9 s | 618 / 1,077 / 1,249 | 40 | 0 |
| after | | 171 / 306 / 367 | 9 | 0 |
| replacing, with the leading coordinator's node killed at 8 s and left down; 248 million | 78.7 s | 844 / 2,469 / 2,846 | 55 | 0 |
| the same on a fresh cluster, at a load average of about 150; 232 million | 28.9 s | 696 / 1,689 / 2,055 | 44 | 0 |

Both runs with a kill pass 2 s. In the first I did not record when. I made the second to find out, and
there it was only from 1.2 to 1.3 s after the kill, which is the failover and not the build. A pin from
before the build gave the same `top_sellers` afterwards both times.

**At the standard load**, on the [machines of the overload runs](runs/overload-runs.md#figures), with 205 million orders of history:

| commit | took | lag | how it ended |
| --- | --- | --- | --- |
| f0154f2 | about 45 s, by the workers' loads | at most 1.3 s in samples 5 s apart | A gateway on two CPUs [refused the reader](admission.md#a-spike-at-the-standard-load), which ended the run unchecked. |
| 4f5b471 | 357 s | 3.9 s before any kill; freshness p99 4.5 s, at most 5.7 s | A worker and the leader were killed together, halfway and at the switch. No error and no mixed read, and the pin was unchanged. |

In the second, two of the same machines had become much slower, and the lanes were 25 to 40% busy before the build rather than 15 to 25%.
Every lane gets the same budget of history, so the slowest set the pace, and live events trailed by about a second throughout. That held the
build back, and had workers [relieved of work and their replicas moved](balancing.md#when-several-workers-are-slow). The lag passed 2 s
during those moves. A budget for each worker, from its own spare time, is what I would try next.

A build yields for as long as live events gain ground, unless they trail by a minute (55ce8f3). It used to stop yielding after
10 s, and after all nodes were killed during two builds the tables were fresh only after 63 s.

`time_left` extrapolates the last 10 s. At 5, 10, 15 and 20 s into the undisturbed build on one machine it said
135, 47, 15 and 4.5 s, when 23, 18, 13 and 8 s were left: the build was slow at first and then sped up.

A history with [one hot partition](sharing-readers.md#measurements) is read by all lanes of that partition's worker.

## Dependents

The gateway binds each dependent again from its text, since a plan cannot follow a change of type.
Text alone would let a new column change a dependent silently: its `*` would grow, or a `NATURAL JOIN`
would gain a key. So a definition records the columns that it saw, and never sees others. A column
that has gone is bound as a stand-in, and the dependent fits if the optimiser drops that.

The coordinator checks that the dependents are still the ones that were bound, and gives the new
versions their ids itself. Comparing catalog versions would have been simpler, but any unrelated DDL
would then have failed a replacement.

## Cancelling

A cancel is a logged command that names the request. It ends the build, or leaves a receipt if it has
overtaken the request, or does nothing if the switch came first. The client is told the request's own
outcome in each case, so `57014` always means that nothing happened.

## What was wrong

After a change of leader, a build waited for its sources to answer before it went on. In those epochs
it ignored the changes of the stored shards that it had already loaded, so a view over both a source
and a table could have been published with wrong rows. I found this by reading, and did not reproduce
it. A resumed build now starts at once, and the simulation replaces such a view under faults.
