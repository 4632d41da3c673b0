# N57: comments killed nodes

**Found by** a tester of release 0.6.0's schemas and roles.

**How it showed.** 140 `COMMENT`s beside 1.5 MB of comments ran nodes of 1 GiB out of heap.

**Cause.** Each logged all comments again, the log kept hundreds of such records in memory, and each readable epoch's catalog had a copy.

**Fix.** `AccessDelta` logs only the entries that change, for comments, schemas, defaults and each list of privileges. Catalogs share what is equal, on gateways too. The log takes a snapshot after 8 MB of records. `RightsRoom` measures the encoded size of all that is no relation, and refuses only growth. Columns and options now count in `CatalogRoom`.

**Test.** `CatalogGrowthTest` grows each part in turn.

**Cost.** A new field in the log and its snapshots. Records of earlier releases apply as before. Each DDL statement encodes the roles and comments once more on the leader.
