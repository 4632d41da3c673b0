# R42: an overloaded gateway let statements wait, and did not refuse them

**Found by** a reader of [this journal](../many-own-subscriptions.md). We reproduced it with 2,000 connections that each sent one statement at once, to three nodes of 2 GiB on three busy CPUs.

| Statement | Before | After |
| --- | --- | --- |
| A subscription to a sum of its own over 200,000 rows | 1,619 got `57P03` after 21 s. | 1,944 got `53000` after 6 s, and 56 ran. |
| A text of its own with 60 `UNION ALL` | 1,790 had no answer after 45 s. In a second run the node ran out of memory. | 1,889 got `53000` within 11 s, 80 their rows, and 31 `57P03`. |
| A costly join | 1,744 got `53000` in 4 s, and 256 shared the CPUs for 18 s. | Not changed. |

Each figure is from one run.

**Cause.** The limit of 5 s covered only the queue of `Admission`. The planners and the feeds have queues of their own. And a text of under 8,192 characters counted only as a part of the cache, which drops it while its session still waits.

**Fix.** Both queues refuse a newcomer that has waited 5 s, unless only a few wait, as behind one long task. The caches do not keep such a refusal.
The first session that waits for a text's plan pays for the text, as [a waiting query does](R85-open-cursors-kill-a-node.md).

**Test.** `CrowdedSubscriptionsTest` and `CrowdedPlannersTest`, which both failed before the fix. `OverloadTest.aNewTextNeedsRoomWhileItWaitsForItsPlan` was written after it.

**Cost.** A burst that the gateway would have worked off in 20 s is now partly refused. A new text can be refused inside a transaction too.

**Feeds that become costly later** starved each other, and ended with `57P03`. A feed that has waited for 20 s while scans kept working now gets `53000`.
`CostlyFeedsTest.feedsThatBecomeTooCostlyAreRefusedSoThatOthersGoOn` got `57P03` without that. Refusing any feed after 5 s would have ended streams in a failover or after a large write.

**Tried and undone.** To refuse sooner, we priced the queue at the pace of the last 5 s, and ended those that had waited 5 s if it came to over 20 s. A tester of that fix had 200 cheap streams behind 16 that
needed 7 s together, and 193 cheap ones ended. Each feed's own last cost would spare those. But it is out of date just when feeds become costly, so it would refuse nobody sooner. A late refusal does less harm than a needless one,
so the forecast is gone. `cheapFeedsOutlastSomeSlowScansAheadOfThem` kept 40 of 200 streams with it.

**Left.** Running feeds are refused only after 20 s. The 31 other errors above were not traced.
Nor did we reproduce [the point queries that waited 35 s](../runs/cost-of-the-foundations.md) while the host withheld the CPUs.
