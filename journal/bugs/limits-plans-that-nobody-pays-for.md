# Cached texts, portals and subscriptions kept plans that nobody was charged for

**Found by** the work on M6, from a lead of the work on M8.

**How it showed.** A node of 1 GiB died of 520 different queries of 8 kB, of 600 suspended portals over a table of 1,500 columns, of 100
portals whose long statements had been closed, and of 400 subscriptions to that table.

**Cause.** The caches of texts and plans counted entries. A portal outlived the charge for its statement, and neither its operators nor a
subscription's plan were charged at all. By the code, each cached plan also kept the whole catalog of its time, and the short path kept
statements that had been closed.

**Fix.** The caches are bounded in bytes, and `UnpaidPlans` drops the oldest plans that no session pays for, in any time zone and catalog. A
portal keeps its statement charged until it finishes. A run is charged its plan's size if that is over 64 kB, or once it is suspended.
Subscribers to one text pay for its plan once. The short path leaves large unnamed statements to the session, and shares statements weakly.

**Test.** `PlanCacheTest`, `KeptCatalogTest`, and `ReserveTest.aPortalKeepsItsStatementCharged` and `eachSuspendedPortalCountsItsOperators`.
The charge for subscriptions and the changes to the short path have no tests of their own.

**Cost.** With large statements, or many event loops on a small heap, fewer than 512 texts stay cached. Many suspended portals or different
subscriptions can get `53000`. An unnamed statement of the short path with a plan under 64 kB is still not charged.
