# M7: chained WITH queries filled the heap of the planner

**Found by** the review of release 0.2.0.

**How it showed.** 25 queries that each use the column of the last four times ended a gateway.

**Cause.** `ScanChain.origin` wrote a column out through all projections. So did the plan of a subscription.

**Fix.** Both stop at 10,000 nodes, and do without the shortcut that the expression was for.

**Test.** `CostlyQueriesTest.aChainOfProjectionsIsNotExpanded`.
