# N58: many users killed nodes

**Found by** a tester of release 0.6.0's schemas and roles.

**How it showed.** Sign-ups beside 8,000 users killed nodes, and so did one script that created them.

**Cause.** A cached plan keeps the roles and privileges of its catalog, and each statement left a plan of another catalog. Each `GRANT` also logged the relation's whole list.

**Fix.** An event loop keeps unpaid plans of at most four catalogs. The rest is as for [N57](N57-comments.md).

**Test.** `PlanCacheTest.plansKeepTheRolesOfFewCatalogsAlive` and `CatalogGrowthTest`.

**Not chosen.** Keeping only a plan's own lists: a plain view is judged by the memberships of its time, for whichever user runs the plan.

**What is left.** A statement that a session has prepared keeps its catalog's list of roles until it runs again or is closed.
