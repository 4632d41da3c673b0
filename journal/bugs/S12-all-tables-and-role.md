# S12: GRANT ON ALL TABLES took later tables, and pg_has_role denied a membership

**Found by** a tester of migrations and rights.

**How it showed.** A table that another session made before the commit of the grant was granted too. `pg_has_role` was false for members of
`pg_read_all_data`.

**Cause.** The step of a transaction kept the name of the schema, and each replay listed its relations anew. `pg_has_role` only compared names.

**Fix.** The step lists the relations before it is logged, so old logs replay as they did. `pg_has_role` knows the role.

**Test.** `GrantsTest.aGrantOnAllTablesLeavesOutThoseMadeBeforeItsCommit` and `membershipInTheRoleThatReadsAllIsReported`.

**Cost.** The commit gives `40001` if one of those relations was dropped, renamed or replaced meanwhile.
