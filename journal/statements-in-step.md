# Statements that join sources

**The problem.** Any query may join any two sources, and must be refused while one is over 2 s behind the other ([N20](bugs/N20-query-joins-sources.md)). No reader may wait for that, and a point query of one view must not pay.

| Option | Why not |
| --- | --- |
| Have `AlignmentGate` judge all pairs | In a backlog every source trails, so a commit would list a number of pairs that grows with the square of the sources. Its rule is also too strict for readers that are not tied: it wants them on one cut. |
| Compare the numbers of cuts | They rise only while a leader runs, so ten cuts may be two seconds or an hour. |
| Compare each source's staleness | Two sources that were paused an hour apart are in step if nothing came in between. What counts is the arrival of the other's newest event. |
| **Two moments for each source** | Chosen. |

A source is complete up to one moment, which it already had. It now also has the moment by which its newest event had arrived: the first look at the log that held it. One trails another if the second moment of that is over 2 s after its own first. The leader marks the sources that trail any other, with the cause and since when, so that statements wait as long as reads of a view do. A gateway with no such mark checks nothing.

- Both moments are restated alike after a fall of the clock, or sources that stand still would drift apart.
- The leader notes the logs' ends at each of its checks, and not only when it plans. Otherwise one long epoch would make all sources seem apart.
- A long backlog remembers its moments coarsely. So a pair that meets in some view goes by that view's cuts, where those show it to be in step.
- Pairs that meet within one relation go by that view's own option, as they do in a view over it.

None of the options was measured. They were ruled out by the reasons above.
