# One state for a source

**The problem.** "Is it being read?" had five answers, in the planner, in handovers, in the gate for skew, in the hiding of half transactions and in the report. Each listed the cases that it knew, and took any other for "yes". So builds waited for sources that had stopped ([N67](bugs/N67-build-waits-in-vain.md)).

**The design.** `SourceState` is sealed: reading, held, unreachable, paused or stopped. The log alone decides whether a source goes on by itself, so `standstillOf` needs nothing else, and `SourceStates` adds what only the leader sees. `ArchitectureTest` lets nothing else in the coordinator ask whether a source is paused.

| Question | Choice |
| --- | --- |
| Is a source of a blocked view stopped? | It is held, since it is tried again, so its other views are served. Reports and skews still call it stopped, as they did. |
| Does a build fail when its source is unreachable? | No. Hours of backfill would be lost to a short outage. `tidemark.builds` names the wait. |
| Is freshness part of the state? | No. It needs [a proof](bugs/N32-files-always-fresh.md), whatever the state. |

**Further places with the same mistake,** all found by reading:

| Place | Result |
| --- | --- |
| A second view of files that had stopped at a bad row waited for ever. | It now has the source's history, as for a topic. |
| A stopped critical source kept the highest priority, so no other source's lag counted. | Only sources that go on count. |
| Reads and pins waited for half a transaction of a source that was held. | They wait only while it is being read. |
| A blocked source counted as a backlog, for which reads waited. | It counts as stopped. |
| A new view is whole without a source that only a restore has paused. | Unchanged. Where it meets another source, it is [refused](bugs/N19-paused-source-exempt.md). |

**A wrong turn.** The gate for skew first asked `SourceState` itself, which made a cycle of packages. It is told the cause instead.
