# N202: a view under a renamed table's name stopped its source

**Found by** the tester of this round's fixes of the PostgreSQL source.

**How it showed.** A table was renamed, and a view over it kept the name for old clients. The source stopped, and each advised snapshot failed. Release 0.6.0 had followed it.

**Cause.** [N25](N25-swapped-postgres-table.md)'s fix took any relation of that name for a successor. And a snapshot went by names alone, so it failed after any rename.

**Fix.** A namesake is a relation with rows that is neither the table nor a view over it, at any depth. On the same server, a snapshot copies the table that was followed unless it has a namesake. Passing over all views would have followed a dead table behind a view over its successor. That stops, and the error gives another way than a snapshot.

**Test.** `PostgresMigrationsTest.aRenamedTableIsFollowedAndCopiedUnlessItsNameLeadsToOtherRows`.
