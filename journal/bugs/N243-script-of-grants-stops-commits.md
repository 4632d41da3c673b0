# N243: a script of grants stopped all commits

**Found by** [the tester of rights and catalogs](../runs/tested-rights-and-catalogs.md).

**How it showed.** 100 grants on 500 tables with 1,000 holders each, in one transaction, held other writes up for 26 to 41 s. Some got `40003`.

**Cause.** Each step put each list into a hash map and interned its texts again, on the loops of the gateway, the router and the coordinator. No limit counted that work.

**Fix, in part.** `HolderMap.with` copies arrays, and looks only at the changed entries. `PendingDdl` refuses a transaction that copies over 200 million entries, counting 1,000 more for each list.

**What is left.** In one run on three nodes that shared four cores, no write failed, but the slowest took 5.1 s. The steps still run several times on those loops. The script now allows 2 s instead of 10, and stays open.

**Tests.** `CatalogGrowthTest.aGrantMakesNoObjectForTheOtherHolders` and `LostRightsTest.aScriptOfTooManyGrantsIsRefusedAndWorksAsAdvised`.

**Cost.** Larger scripts get `54000`.
