# R39, R40, R42 and R43: staleness and waits that are still open

**Found by** readers of this journal.

| Bug | How it showed | What is known |
| --- | --- | --- |
| R39 | Overloaded on four cores, a cluster was [not fresh 163 s after one fault](../runs/promises-of-0.4.0.md), and writes took over 90 s. | It fits [the collapse of intake](R38-intake-collapses.md), but that run was not repeated. |
| R40 | Beside views that were [catching up](../catching-up.md), the main job trailed by up to 29 s. | By reading, `PacedViews` shares out what is left of an epoch's time, and does not look at idle cores. |
| R42 | Short of CPU, queries [waited 35 s](../runs/cost-of-the-foundations.md). [Thousands of subscriptions](../many-own-subscriptions.md) end with `57P03` after 20 s. | By reading, the limit of 5 s covers only the wait in `Admission`. We wrote a refusal of new feeds whose turn would not come, but its test hung, and we took it out. |
| R43 | Leaders change with no fault in large clusters, [a first epoch waits](../first-epoch-on-busy-cpus.md) for other programs, and a spike on [serving nodes](../serving-nodes.md) took the lag to 7 s. | Nothing. |

[R39](R39-stale-after-a-fault-on-full-processors.md), [R43](R43-starved-nodes-pass-for-failed.md), [R40](R40-slow-catching-up.md), [R42](R42-overload-waits-instead-of-refusing.md), [B36](B36-costly-view-is-noticed-late.md) and [H41](H41-hundreds-of-new-sources.md) have since got pages of their own.
