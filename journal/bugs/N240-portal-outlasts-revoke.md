# N240: a portal outlasted its REVOKE after a DROP

**Found by** [the tester of rights and catalogs](../runs/tested-rights-and-catalogs.md).

**How it showed.** A user lost her right to a table, and dropped her view of it. Her suspended portal on that view gave 49,990 more rows.

**Cause.** `Authorizer.requireStill` skipped the inputs of a view that had gone.

**Fix, in part.** A view's right to an input is judged for as long as either exists.

**What is left.** If the relation of the `REVOKE` is dropped, its list goes with it, and nothing tells that from a plain `DROP`. Ending all such portals would fail readers at each swap of a table.

**Test.** `LostRightsTest.aSuspendedPortalEndsWithItsRight`.

**Cost.** None known.
