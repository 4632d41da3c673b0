# N160: grants on all tables killed nodes

**Found by** a tester of the fixes to the cluster.

**How it showed.** With 900 users on 500 tables, two of three nodes of 1 GiB ran out of heap, and all three after a restart.

**Cause.** A heap dump had four decoded copies of the lists of privileges, at 55 to 60 MB each: the worker's last two catalogs, and two messages that were being read. Each entry had a node of a map and two strings of its own.

**Fix.** `HolderMap` takes 14 bytes for an entry, and equal lists are one object on a node. Received catalogs [share their parts](../shared-catalogs.md). No limit on privileges was lowered.

**Test.** `CatalogGrowthTest.equalListsOfPrivilegesAreOneUnlessTheirOrdersDiffer`. The reproduction's 3,000 users all get their privileges.
