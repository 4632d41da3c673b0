# R39: tables stay stale after a fault on full processors

**Found by** a reader of [a run of the fault checker](../runs/promises-of-0.4.0.md). It is not fixed.

**A trace.** The run of `faults/overloaded-cluster-stays-stale-after-a-kill.py` had three CPUs. **They were full before the kill,** and the tables already trailed by 7 s.
Commits resumed in one new generation, and nobody was left out. Linux's `schedstat` gave about these shares for the half minute after the kill:

| The checker and its proxies | The broker | The nodes' compilers | The lanes | Idle |
| --- | --- | --- | --- | --- |
| 19% | 18% | 21% | 6% | 0% |

The lanes run at nice 5, and waited fifteen times as long as they ran. The lag peaked at 39 s, fell as the code got compiled, and was gone some 70 s after the kill, when the checker's load ended.
Queries with `max_staleness` got `57P03` meanwhile, and no answer was wrong.

**Tried in vain.** With lanes at nice 0 they got 12%, and the lag peaked at 18 s, in one run. The tables were still not fresh within a minute. It was left out, since lanes that yield are what keeps [queries' tails short](../tail-latency.md).
An earlier run also had an election without a fault, which is [R43](R43-starved-nodes-pass-for-failed.md).

## Has recovery become slower?

The fault tests broke their time limits on a very busy machine at 39abd57c. So that build and release 0.4.0 ran in turn, with three cold nodes on three CPUs and 30,000 generated orders a second.
These are the seconds until a query saw a new epoch, from the kill or from the command that starts all nodes.

| Killed | 0.4.0 | 39abd57c |
| --- | --- | --- |
| A follower | 0.40, 0.41, 0.42 | 0.33, 0.40, 0.40 |
| The leader | 0.50, 0.64, 0.51 | 0.56, 0.54, 0.52 |
| All | 10.4, 10.7, 10.4 | 11.0, 13.9, 11.3 |

A failover is as quick as it was. A start of all nodes took longer in each pair, by 0.9 s at the median, which was not traced. The machine's load rose from 34 to 72 meanwhile.
