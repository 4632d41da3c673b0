# N144: a portal took the time zone and role of its first Execute

**Found by** [the tester of transactions](../runs/tested-transactions-and-rights.md).

**How it showed.** Of two tenants' cursors, the first had another day's rows, or got `42501`.

**Cause.** [N89](N89-portal-takes-the-last-path.md) kept the settings of the Bind, but used them only for names.

**Fix.** `Planning` gives the path, the zone and the actor from those settings. As in PostgreSQL, a write or DDL runs with the role of its Execute. The role of the Bind counts only while the user is a member.

**Test.** `FetchingTest.aPortalReadsItsLiteralsInTheZoneOfItsBind` and `RacingRightsTest.aQuerysPortalNeedsTheRightsOfItsBind`, in the gateway.
