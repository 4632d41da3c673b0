# N52: a write saw all roles, and a replacement did not pause a sink

**Found by** a tester of release 0.6.0's teams and transactions.

**How it showed.** `CREATE TABLE AS` from `pg_roles` listed all roles. The other half was found by reading: a replacement could give a sink rows that its owner may not read.

**Cause.** Writes did not get the filter of the catalog's tables that queries have. Sinks were judged only after statements about rights.

**Fix.** Writes have the same filter. Sinks are also judged whenever a build is published.

**Test.** `LostRightsTest.aWriteSeesNoMoreOfTheCatalogThanAQuery` and `OthersSourcesTest.aSinkIsPausedIfAReplacementGivesItRowsThatItsOwnerMayNotRead`.

**A wrong guess.** The first fix judged the sink when the replacement was staged. The gateway copies the staged versions into its statement, which then failed as if the sink had been altered. A version that is being built also has no grants yet.
